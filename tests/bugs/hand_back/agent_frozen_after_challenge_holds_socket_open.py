#!/usr/bin/python3
# Status: open
# Fault: If the agent and its supervisor are frozen in the middle of a recall, that writer's next write waits until they run again.
# Harm: delay
# Rank: 63
# Why: The frozen agent may yet send the ring's bytes, so no later byte may be sent.
"""A server with an unread request sets an option that has it recalled. strace holds the agent's send up, and the agent is
frozen meanwhile. The client then writes more and closes. However long that waits, every byte must come, and then a clean end.
The control freezes the agent beforehand.
"""

from rig.lab import lab
from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from rig.verdict import need
from scenarios.held_recall import HeldRecall

READ = "c.recv(99, socket.MSG_WAITALL).decode()"


def main():
    server, client = End("vm0"), End("vm1")
    connect(server, client)
    recall = None if CONTROL else HeldRecall(client, "sendmsg:delay_enter=50s")
    client("c.send(b'request')"), need_ring_bytes(server)
    CONTROL and lab("pause", "host0")
    server.tell("c.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 2)")
    CONTROL or (recall.await_send(), lab("pause", "host0"))
    server.hear()
    client.tell("c.send(b', and more')")
    has_waited = client.is_silent(7)
    recall and recall.end()
    lab("resume", "host0")
    written = client.hear()
    client("c.close()")
    came, end = server(READ), server("c.recv(1)")
    print(f"the write {'waited, and ' * has_waited}gave {written}, and the reads {came!r} and {end}")
    need((written, came, end) == (10, "request, and more", "EOF"), "that is a worse bug than this one")
    return has_waited


run(main)
