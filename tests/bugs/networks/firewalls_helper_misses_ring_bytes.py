#!/usr/bin/python3
# Status: fixed
"""A conntrack helper must see all of a connection's bytes. FTP's opens the firewall for each transfer, and changes
the length of a command that it translates. So such a connection must stay on TCP.

Here the helper is in the client's VM, the server's or the host that routes between them, in conntrack's default zone
or another. Beside each is a connection to the same port that is tracked and has no helper, which must get its rings.
In the control no connection has a helper.
"""

import itertools
import socket
import threading
import time

from rig.own_host import CONTROL, add_vm, hear, on_a_host_of_its_own, run, start, start_agent
from rig.verdict import need

SERVER = "10.9.2.2"
RULES = """table ip helped {{
  ct helper commands {{ type "ftp" protocol tcp; }}
  chain zoned_in {{ type filter hook prerouting priority raw; ct zone set {zone}; }}
  chain zoned_out {{ type filter hook output priority raw; ct zone set {zone}; }}
  chain arriving {{ type filter hook prerouting priority 0; tcp sport {port} ct helper set "commands"; }}
  chain leaving {{ type filter hook output priority 0; tcp sport {port} ct helper set "commands"; }}
}}"""


def server():
    def echo(peer):
        while data := peer.recv(1):
            peer.send(data)

    listener = socket.create_server(("", 21))
    print("listening")
    while True:
        threading.Thread(target=echo, args=[listener.accept()[0]]).start()


def goes_by_ring(s):
    before = s.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 160)[152:]
    s.send(b"x"), s.recv(1), time.sleep(0.002)
    return s.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 160)[152:] == before


def client(port, has_helper):
    helped, other = (socket.create_connection((SERVER, 21), source_address=("", port + more)) for more in (0, 1))
    helped_on_rings = other_on_rings = 0
    while other_on_rings < 200 or not (has_helper or helped_on_rings):
        helped_on_rings += goes_by_ring(helped)
        other_on_rings += goes_by_ring(other)
    print("rings" if helped_on_rings else "TCP")


def main():
    start_agent()
    run("ip", "link", "add", "br1", "up", "type", "bridge"), run("sysctl", "net.ipv4.ip_forward=1")
    for number, name in enumerate(["client", "server"]):
        run("ip", "address", "add", f"10.9.{number + 1}.1/24", "dev", f"br{number}")
        add_vm(name, f"10.9.{number + 1}.2/24", f"br{number}", f"10.9.{number + 1}.1")
    need(hear(start("server", server)) == "listening", "the server is silent")
    came = {}
    for index, (place, zone) in enumerate(itertools.product(["client", "server", None], [0, 7])):
        nft, port = [*["ip", "netns", "exec", place] * bool(place), "nft"], 2000 + 2 * index
        run(*nft, RULES.format(zone=zone, port=1 if CONTROL else port))
        came[place, zone] = hear(start("client", client, port, not CONTROL), 60)
        run(*nft, "delete table ip helped")
    print(came)
    need(set(came.values()) <= {"rings", "TCP"}, "a connection with no helper got no rings")
    return set(came.values()) != {"rings" if CONTROL else "TCP"}


on_a_host_of_its_own(main)
