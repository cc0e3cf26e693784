#!/usr/bin/python3
# Status: fixed
"""A stateful firewall forgets a half-closed connection that is busy on its ring, and the reader then hangs
for ever.

A client behind an ordinary firewall (established accepted, the rest dropped) sends a request and calls
shutdown(SHUT_WR). The server streams its answer for longer than conntrack's close_wait time-out, and
closes. On TCP the answer's packets keep the entry. On rings it expires, the server's FIN (or its bytes
after a spill or a migration) is dropped, and the client's read never returns. The time-out is 60 s by
default. To be quick this sets 4 s in the client's VM, and the established one to 4 s too so that the agent
sees the need for probes; `defaults` leaves both alone and takes 150 s. Needs nftables.

`control` leaves the shutdown out.
"""

import sys
import time

from rig.pair import CONTROL, End, connect, nw, run

RULES = "table inet f { chain in { type filter hook input priority 0; policy drop; ct state established,related accept; meta l4proto != tcp accept; }; chain out { type filter hook output priority 0; ct state new accept; }; }"


def stream(c, seconds):
    c.recv(99)
    for _ in range(seconds * 10):
        c.send(bytes(100))
        time.sleep(0.1)
    c.close()


def main():
    seconds = 130 if "defaults" in sys.argv else 10
    pairs = []
    nw("lab", "exec", "--plain", "vm0", "--", "nft", RULES)
    for name in () if "defaults" in sys.argv else ("close_wait", "established"):
        nw(
            "lab",
            "exec",
            "--plain",
            "vm0",
            "--",
            "sh",
            "-c",
            "echo 4 > /proc/sys/net/netfilter/nf_conntrack_tcp_timeout_" + name,
        )
    for _ in range(6):
        a, b = End("vm0"), End("vm1")
        connect(a, b)
        pairs.append((a, b))
        a("c.send(b'request')")
        if not CONTROL:
            a("c.shutdown(socket.SHUT_WR)")
        a("r = background(lambda: drain(c))\n0")
        b("w = background(lambda: stream(c, %d))\n0" % seconds)
    time.sleep(seconds + 10)
    got = [a("r(0)") for a, b in pairs]
    print("expected EOF on each, got", got)
    return set(got) != {"EOF"}


run(main)
