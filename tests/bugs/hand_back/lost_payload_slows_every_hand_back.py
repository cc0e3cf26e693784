#!/usr/bin/python3
# Status: fixed
"""A server has 100 connections with unread ring bytes, and starts a command that inherits them. An empty socket map
exists, and the server's firewall drops what comes over `lo` from another machine's address.

In the control the firewall accepts them.
"""

import ctypes
import struct
import time

from rig.commands import run as command
from rig.lab import in_vm
from rig.pair import CONTROL, End, nw, run
from rig.verdict import need

BPF, MAP_CREATE, SOCKET_MAP, COUNT = 321, 0, 15, 100


def main():
    wish = ctypes.create_string_buffer(struct.pack("4I", SOCKET_MAP, 4, 4, 1), 128)
    need(ctypes.CDLL(None).syscall(BPF, MAP_CREATE, wish, 128) >= 0, "no socket map could be made")
    rule = f"iif lo ip saddr {nw('lab', 'addr', 'vm0')} tcp dport 7000 counter {'accept' if CONTROL else 'drop'}"
    command(*in_vm("vm1", True), "nft", "table ip t { chain i { type filter hook input priority 0; %s; }; }" % rule)
    peer, server = End("vm0"), End("vm1")
    server(f"l = socket.create_server(('', 7000), backlog={COUNT})\n0")
    peer(f"cs = [socket.create_connection(({nw('lab', 'addr', 'vm1')!r}, 7000)) for _ in range({COUNT})]\n0")
    server(f"cs = [l.accept()[0] for _ in range({COUNT})]\n[c.set_inheritable(True) for c in cs]")
    for _ in range(10):
        server.tell("for _ in range(20): [c.send(c.recv(1)) for c in cs]\n0")
        peer("for _ in range(20): [c.send(b'x') for c in cs], [c.recv(1) for c in cs]\n0")
        server.hear(), time.sleep(0.05)
    need(nw("ss", "vm1").count(" shm ") == COUNT, "the connections are not on rings")
    peer("[c.send(b'request') for c in cs]")
    seconds = server("began = time.monotonic(); os.system('unset LD_PRELOAD; exec /bin/true')\ntime.monotonic() - began")
    need(server("all(c.recv(99) == b'request' for c in cs)"), "a request was lost")
    print(f"the command took {seconds:.2f} s")
    rules = command(*in_vm("vm1", True), "nft", "list table ip t").stdout
    print("segments that the agent sent:", count := int(rules.split("packets")[1].split()[0]))
    return not CONTROL and count > COUNT / 2


run(main)
