#!/usr/bin/python3
# Status: fixed
# Needs: quiet
"""A VM with a routing rule passes a socket on. Just then its peer closes cleanly, and is cut off for a while.

The agent takes the FIN for no answer, and goes on probing. That draws a reset once the peer's kernel has forgotten the
connection, so the socket shows EPIPE. A short `tcp_fin_timeout` spares the script a minute. The control has no rule.
"""

import select
import socket

from rig.commands import until
from rig.lab import lab
from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from rig.verdict import need


def passed(c):
    one, other = socket.socketpair()
    socket.send_fds(one, [b"."], [c.fileno()]), c.close()
    return socket.socket(fileno=socket.recv_fds(other, 1, 1)[1][0])


def error_within(c, seconds):
    poller = select.poll()
    poller.register(c, 0)
    poller.poll(seconds * 1000)
    return c.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)


def inside(vm, *command):
    return lab("exec", "--plain", vm, "--", *command)


def main():
    inside("vm0", "sysctl", "net.ipv4.tcp_fin_timeout=2")
    CONTROL or inside("vm1", "ip", "rule", "add", "fwmark", "7", "table", "7")
    inside("vm0", "nft", "table ip cut { chain input { type filter hook input priority 0; }; }")
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    client("c.send(b'job')")
    need_ring_bytes(server)
    server("c = passed(c)\n0")
    client("c.close()")
    need(until(lambda: not inside("vm0", "ss", "-Htn", "state", "fin-wait-1"), 30), "the FIN was not acknowledged")
    inside("vm0", "nft", "add rule ip cut input ip protocol tcp drop")
    need(until(lambda: not inside("vm0", "ss", "-Htan"), 30), "the client's socket stays")
    inside("vm0", "nft", "delete table ip cut")
    print("error:", error := server("error_within(c, 3)"))
    return error != 0


run(main)
