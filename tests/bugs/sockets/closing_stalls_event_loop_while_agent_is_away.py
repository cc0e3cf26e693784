#!/usr/bin/python3
# Status: fixed
"""While the agent is frozen, a server that has forked shuts down or closes sockets whose last message is unread. Each call waited
a second for the agent. Together they may now nap no more than one short wait takes, which is 200 ms in naps of 5 ms at most.
A socket that has been shut down must behave as TCP's: it gives its message and then an end, and its peer gets no reset.

In `control` the agent runs.
"""

import resource
import select

from rig.lab import lab
from rig.pair import CONTROL, End, connect, need_ring_bytes, run

COUNT = 7
MOST_NAPS = 150  # A busy machine only makes them fewer. A second's wait has over 200.
EVENTS = select.POLLIN | select.POLLRDHUP | select.POLLHUP


def naps():
    return resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw


def events(c):
    poller = select.poll()
    poller.register(c, EVENTS)
    return poller.poll(0)[0][1]


def main():
    client, server = End("vm0"), End("vm1")
    client("cs = []\n0"), server("cs = []\n0")
    for _ in range(COUNT):
        connect(client, server)
        client("cs.append(c)"), server("cs.append(c)")
    server("hang_ups = select.epoll(); hang_ups.register(cs[4], 0)\n0")
    server("os.waitpid(os.fork() or os._exit(0), 0)")
    CONTROL or lab("pause", "host0")
    client("[c.send(b'message') for c in cs]"), need_ring_bytes(server)
    napped = server("before = naps()\nfor c in cs[::2]: c.shutdown(socket.SHUT_RDWR)\nfor c in cs[1::2]: c.close()\nnaps() - before")
    print(f"the calls napped {napped} times")
    read = server("[events(cs[0]), cs[0].recv(3).decode(), cs[0].recv(9).decode(), outcome(lambda: cs[0].recv(9))]")
    print("with its message in the ring, a socket that was shut down gives", read)
    peers = client("[outcome(lambda: cs[2].recv(1)), cs[2].getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)]")
    recalled = server("[outcome(lambda: cs[2].recv(9, socket.MSG_WAITALL)) for _ in range(2)]")
    print("the peer of another gives", peers, "and that one then", recalled)
    client("outcome(lambda: cs[6].recv(1))")
    plain = server("[outcome(lambda: cs[6].recv(9)) for _ in range(2)]")
    print("without MSG_WAITALL the same gives", plain)
    hung_up = server("[len(hang_ups.poll(10)) for _ in range(2)]")
    print("a watch for the hang-up of a third reports", hung_up)
    CONTROL or lab("resume", "host0")
    is_wrong = napped > MOST_NAPS or hung_up != [1, 1] or plain != [7, "EOF"]
    return is_wrong or [read, peers, recalled] != [[EVENTS, "mes", "sage", "EOF"], ["EOF", 0], [7, "EOF"]]


run(main)
