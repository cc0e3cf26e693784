#!/usr/bin/python3
# Status: fixed
"""Two programs of one VM talk over that VM's own IPv6 address. The agent sends a keepalive on their connection, and
the socket keeps its route. The VM's link then cannot be deleted for as long as the connection is open and idle.

A change of routes makes the socket drop the one that it had, and a hand-back brings the keepalive. The control has no
hand-back.
"""

import json
import subprocess

from rig.commands import until
from rig.lab import lab
from rig.pair import CONTROL, End, run, warm_onto_rings


def main():
    address = json.loads(lab("list", "--json"))["vms"][0]["ipv6"]
    client, server = End("vm0"), End("vm0")
    server("l = socket.create_server(('::', 7000), family=socket.AF_INET6)\n0")
    client(f"c = socket.create_connection(({address!r}, 7000))\n0")
    server("c = l.accept()[0]\n0")
    warm_onto_rings(client, server)
    lab("pause", "vm0"), lab("resume", "vm0")
    client("time.sleep(1)")
    client("c.sendall(b'request')")
    CONTROL or server("pair = socket.socketpair()\nsocket.send_fds(pair[0], [b'.'], [c.fileno()])")
    deletion = subprocess.Popen(["nsenter", "--net", f"--target={client.p.pid}", "ip", "link", "delete", "eth0"])
    is_held = not until(lambda: deletion.poll() is not None, 60)
    client.kill(), server.kill()
    print("the link was deleted", "only with the connection" if is_held else "beside the connection")
    return 2 if deletion.wait() else is_held


run(main)
