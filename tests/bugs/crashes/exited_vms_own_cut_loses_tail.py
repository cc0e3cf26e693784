#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""A server writes 2 MB, closes and exits with 0, and its VM ends with it. The VM is then off the network for 4 s, and
must deliver the rest afterwards.

The reader must not be left waiting if the server was killed or has failed, if the link is deleted, or if the VM is
reported as crashed.
"""

import time

from rig.hosts import Host, Vm, run, sh
from scenarios.ports import READER, WHOLE

CUTS = {"unbridged": ("set {} nomaster", "set {} master hub0"), "down": ("set {} down", "set {} up"), "deleted": ("del {}",)}


class Download:
    made = 0

    def __init__(self, host, client, end, cut, is_reported=False):
        Download.made += 1
        self.host, self.client, self.cut, self.is_reported = host, client, CUTS[cut], is_reported
        self.name, address = f"{end}-{cut}" + "-reported" * is_reported, f"10.0.0.{1 + Download.made}"
        self.is_kept = end == "exits" and cut != "deleted" and not is_reported
        self.server = server = Vm(self.name, host, address)
        server.process = server.program
        server.add()
        server("S.update(l=socket.create_server(('', 7000)))")
        client(f"S[{self.name!r}] = socket.create_connection(('{address}', 7000))\n")
        server("c = S['l'].accept()[0]; c.setsockopt(1, 32, 4 << 20); c.sendall(bytes(2000000)); c.close(); S['l'].close()\n")
        if end == "killed":
            server.program.kill()
        elif end == "fails":
            print('"sys.exit(1)"', file=server.program.stdin, flush=True)
        server.program.stdin.close(), server.program.wait()

    def link(self, words):
        sh(f"ip -n {self.host.ns} link {words.format(self.server.link)}")

    def begin_cut(self):
        self.link(self.cut[0])
        self.is_reported and self.host.nw(f"vm remove {self.name} --crashed")
        self.client(f"background({self.name!r}, lambda: read({self.name!r}, 0))")

    def is_right(self):
        self.is_kept and self.link(self.cut[1])
        end = self.client(f"outcome({self.name!r}, {60 if self.is_kept else 20})")
        print(f"{self.name}:", came := end and end[0])
        return came == WHOLE if self.is_kept else "ECONNRESET" in str(came)


def case():
    one = Host(1, peers=())
    client = Vm("client", one, "10.0.0.1").add()
    client(READER + "0\n")
    ways = ("exits", "unbridged"), ("exits", "down"), ("exits", "deleted"), ("exits", "unbridged", True)
    downloads = [Download(one, client, *way) for way in (*ways, ("killed", "unbridged"), ("fails", "unbridged"))]
    time.sleep(1)
    for each in downloads:
        each.begin_cut()
    time.sleep(4)
    return all([each.is_right() for each in downloads])


run(case)
