#!/usr/bin/python3
# Status: fixed
"""A server ends a connection while a request is unread in its ring, and the agent is frozen. Its client must read a reset, as on
TCP, whatever children the server has had. A child that then goes on with the connection must be able to end it cleanly.

In `control` the agent runs.
"""

from rig.lab import lab
from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from scenarios.kernels_end import KernelsEnd

# An idle child does nothing until its pipe is closed.
CHILD = "cue, cues = os.pipe()\nchild = os.fork() or (os.close(cues), os.read(cue, 1), {}, os._exit(0))"
HISTORIES = {
    "no child": "0",
    "a command": "subprocess.run('true').returncode",
    "a child that has ended": "os.waitpid(os.fork() or os._exit(0), 0)",
    "an idle child": CHILD.format(0) + "\n0",
}
ENDINGS = ["c.close(), os._exit(0)", "os._exit(0)", "os.execv('/bin/true', ['true'])"]


def with_unread_request(history):
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    server(history)
    return client, server


def request(client, server):
    client("c.send(b'request')")
    CONTROL or need_ring_bytes(server)  # A running agent ends the siblings' rings at one's exec.


def main():
    cases = [(name, ending, *with_unread_request(history)) for name, history in HISTORIES.items() for ending in ENDINGS]
    heirs_client, parent = with_unread_request(CHILD.format("c.send(c.recv(7)), c.close()") + "\n0")
    is_wrong = False
    CONTROL or lab("pause", "host0")
    for name, ending, client, server in cases:
        end = KernelsEnd(client)
        request(client, server)
        server.tell(ending)
        server.p.wait()
        came = [end.wait(), client("c.recv(1)")]
        print(f"with {name}, after {ending} the client gets", came)
        is_wrong |= came != ["a reset", "ECONNRESET"]
    request(heirs_client, parent)
    parent("c.close(), os.close(cues)")
    CONTROL or lab("resume", "host0")
    print("the heir's client reads", came := heirs_client("[outcome(lambda: c.recv(9)) for _ in range(2)]"))
    return is_wrong or came != [7, "EOF"]


run(main)
