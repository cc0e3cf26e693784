#!/usr/bin/python3
"""A client's firewall loses its table while its connections are on rings. The agent's probes may come from
the server's end, which that firewall drops, so an answer that spills over TCP never arrives.

Each VM is a client of the other within one channel, so that neither side of it will do for all probes.
`control` leaves the table alone.
"""

import socket
import struct

from pair import CONTROL, End, need_ring_bytes, nw, run, warm

ANSWER = 1_500_000
RULES = "type filter hook input priority 0; ct state established accept; tcp dport != 7000 drop;"


def flush_table():
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, 12) as netfilter:
        netfilter.send(struct.pack("IHHII4x", 20, 0x102, 1, 0, 0))


def main():
    ends = {vm: End(vm) for vm in ("vm0", "vm1")}
    for vm, end in ends.items():
        nw("lab", "exec", "--plain", vm, "--", "nft", f"table ip wall {{ chain in {{ {RULES} }}; }}")
        end("open('/proc/sys/net/netfilter/nf_conntrack_tcp_timeout_established', 'w').write('9')")
        end("l = socket.create_server(('', 7000))\n0")
    for client, server in ("vm0", "vm1"), ("vm1", "vm0"):
        ends[client](f"c = dialled = socket.create_connection(({nw('lab', 'addr', server)!r}, 7000))\n0")
        ends[server]("c = accepted = l.accept()[0]\n0")
        warm(ends[client], ends[server])
    for end in ends.values():
        CONTROL or end("flush_table()")
    for end in ends.values():
        end("c = accepted\n0"), end("dialled.send(b'?')")
    for end in ends.values():
        need_ring_bytes(end)
        end(f"background(lambda: accepted.recv(1) and accepted.sendall(bytes({ANSWER})))\n0")
        end(f"answer = background(lambda: dialled.recv({ANSWER}, socket.MSG_WAITALL))\n0")
    came = [end("answer(18)") for end in ends.values()]
    print("the answers were", came)
    return came != [ANSWER] * 2


run(main)
