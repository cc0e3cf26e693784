#!/usr/bin/python3
# Status: fixed
"""A hand-back stops asking for a reset that it may have dropped, so its half-closed reader hangs.

A client that has shut down for writing has an answer unread in its ring, and passes the socket on. The server has
closed with the request unread. A firewall rule stands in for the guard and drops that reset. It also drops the next
five. Then the client's VM gets a routing rule, so that the agent prompts the socket with a segment of its own, which
is no answer. Last, the worker is killed while resets are being dropped. The control drops only the first reset.
"""

import json
import os
import signal
import socket
import time

from rig.roles import CONTROL, accepted, address, connected, expect, hear, in_ring, lab, need_ring, read_to_end, run
from rig.roles import LAB, nw, start, status, tell, until, verdict, wait_to_be_told
from rig.verdict import need

FIN_WAIT2 = 5


def client(host, port):
    s = connected(host, port)
    s.sendall(b"request")
    s.recv(1, socket.MSG_PEEK)
    s.shutdown(socket.SHUT_WR)
    while s.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] != FIN_WAIT2:
        time.sleep(0.01)
    print("unread", in_ring(s))
    wait_to_be_told()
    one, other = socket.socketpair()
    socket.send_fds(one, [b"."], [s.fileno()]), s.close()
    passed = socket.recv_fds(other, 1, 1)[1][0]
    print("passed")
    wait_to_be_told()
    print(read_to_end(passed, 20))


def server(port):
    s = accepted(port)
    s.recv(1, socket.MSG_PEEK)
    s.sendall(b"A" * 100)
    wait_to_be_told()
    s.close()
    wait_to_be_told()


def in_clients_vm(*command):
    return lab("exec", "--plain", "vm1", "--", *command)


def dropped():
    return json.loads(in_clients_vm("nft", "-j", "list counter ip lossy resets"))["nftables"][1]["counter"]["packets"]


def lose(count):
    """An agent that has given up never draws so many."""
    enough = dropped() + count
    until(lambda: time.sleep(0.2) or dropped() >= enough, 20)


def lose_through_kill():
    """With the server's VM removed, crash detection has no agent to ask about the connection."""
    nw("vm", "remove", "vm0", "--state-dir", f"/run/nearwire/labs/{LAB}/hosts/host0")
    os.kill(status()["worker_pid"], signal.SIGKILL)
    lose(4)


def read_after(outage, port):
    chain = "type filter hook input priority 0; tcp flags & rst != 0 counter name resets drop;"
    in_clients_vm("nft", "table ip lossy { counter resets {}; chain input { %s }; }" % chain)
    expect(writer := start(0, server, port), "listening")
    reader = start(1, client, address(0), port)
    need_ring(expect(reader, "unread"))
    tell(writer), need(until(dropped, 20), "the close sent no reset")
    CONTROL and in_clients_vm("nft", "flush chain ip lossy input")
    tell(reader), expect(reader, "passed")
    CONTROL or outage()
    in_clients_vm("nft", "delete table ip lossy")
    tell(reader)
    return hear(reader, 60)


def case():
    came = [read_after(lambda: lose(5), 7000)]
    in_clients_vm("ip", "rule", "add", "fwmark", "7", "table", "7")
    came += [read_after(lambda: lose(2), 7001), read_after(lose_through_kill, 7002)]
    return verdict(["100 A, then ECONNRESET"] * 3, came)


run(case)
