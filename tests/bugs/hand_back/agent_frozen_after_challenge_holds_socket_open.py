#!/usr/bin/python3
# Status: open
# Fault: If the agent and its supervisor are frozen in the middle of a recall, that writer's next write stalls for 5 s, and the connection is then reset.
# Harm: reset
# Rank: 63
# Why: The frozen agent may yet send the ring's bytes, so no later byte may be sent.
"""A server with an unread request sets an option that has it recalled. strace holds the agent's send up, and the agent is
frozen meanwhile. The client then writes more and closes. The control freezes the agent beforehand.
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
    written = client("c.send(b', and more')")
    client("c.close()")
    came = server(READ)
    end = came if came == "ECONNRESET" else server("c.recv(1)")
    recall and recall.end()
    lab("resume", "host0")
    print(f"the write gave {written}, and the reads {came!r} and {end}")
    is_right = (written, came, end) == (10, "request, and more", "EOF")
    need(is_right or (came in ("request", "ECONNRESET") and end == "ECONNRESET"), "that is a worse bug than this one")
    return not is_right


run(main)
