#!/usr/bin/python3
# Status: fixed
# Needs: quiet
"""A VM migrates, and its new host's agent reloads. It then crashes while both agents are frozen. No partner gets an error:
not on rings, on another host, over IPv6, outside Nearwire, behind either kind of DNAT, or in the middle of a stream.
Nor does the reader of a second VM, whose program goes on streaming after the end of its --pid.
A bystander's connection must be kept, and so must all through the end of the VM's process at the source.

`control`: the agents are not frozen.
"""

import signal
import time

from rig.commands import until
from rig.hosts import CONTROL, Host, Vm, in_time, need, run, sh, told

PUBLISHED = """table ip t {
    chain p { type nat hook prerouting priority -100; ip daddr 10.96.0.1 dnat to 10.0.0.2; }
    chain q { type nat hook postrouting priority 100; ct status dnat masquerade; }
    chain f { type filter hook forward priority 0; ct state invalid drop; }; }"""
SERVICE = "table ip t { chain o { type nat hook output priority -100; ip daddr 10.96.0.2 dnat to 10.0.0.1; }; }"
STREAM = """l = socket.create_server(('', 7001))
def stream():
    c = l.accept()[0]
    while True: c.sendall(bytes(100)), time.sleep(0.0005)
background('stream', stream)"""
DRAIN = """def drain(name, address):
    c = socket.create_connection((address, 7001))
    background(name, lambda: all(iter(lambda: c.recv(65536), b'')))"""


def case():
    one, two = Host(1), Host(2)
    sh(f"ip -n {two.ns} address add 10.0.0.254/24 dev hub0; ip -n {two.ns} address add fd00::fe/64 dev hub0 nodad")
    sh(f"ip netns exec {two.ns} sysctl -q net.ipv4.ip_forward=1; ip netns exec {two.ns} nft '{PUBLISHED}'")
    far, server = Vm("far", one, "10.0.0.1", "fd00::1").add(), Vm("server", one, "10.0.0.2", "fd00::2").add()
    near, outsider = Vm("near", two, "10.0.0.3").add(), Vm("outsider", one, "10.0.0.4")
    server("serve()"), far("serve()"), server(STREAM)
    need(far("dial('remote', '10.0.0.2')") == "ok", "no connection")
    one.nw("vm depart server"), server.move_link(two)
    source = server.process
    server.new_process(), server.arrive(), source.kill(), source.wait(), time.sleep(0.5)
    two.nw("agent reload")

    outsider.sh("ip route add 10.96.0.1 via 10.0.0.254")
    near.sh("ip route add 10.96.0.1 via 10.0.0.254")
    server.sh("ip route add 10.96.0.2 dev eth0"), server.sh(f"nft '{SERVICE}'")
    answers = [far("talk('remote')"), far("dial('six', 'fd00::2')"), near("dial('rings', '10.0.0.2', 2000)")]
    answers += [outsider("dial('outside', '10.0.0.2')"), outsider("dial('published', '10.96.0.1')")]
    answers += [near("dial('hairpin', '10.96.0.1')"), near("dial('bystander', '10.0.0.1')")]
    need(set(answers) == {"ok"}, f"not all connections work: {answers}")
    need(until(lambda: near("talk('rings', 100)") == "ok" and two.ring_bytes() > 0, 60), "no bytes went by rings")
    far("S.update(l=socket.create_server(('', 7002)))")
    server("S.update(c=socket.create_connection(('10.96.0.2', 7002)))"), far("S.update(service=S['l'].accept()[0])")
    partners = {"remote": far, "six": far, "service": far, "rings": near, "outside": outsider, "published": outsider}
    partners["hairpin"] = near
    for name, vm in partners.items():
        vm(f"block('{name}')")
    # A host finds no IPv6 neighbour for another's packet until its own link-local address is ready.
    need(until(lambda: not sh(f"ip -n {two.ns} address show hub0 tentative"), 60), "the host's address is tentative")
    survivor = Vm("survivor", two, "10.0.0.5").add()
    survivor(STREAM), outsider(DRAIN)
    outsider("drain('stream', '10.0.0.2')"), outsider("drain('survivor', '10.0.0.5')"), time.sleep(0.2)

    for host in [one, two] * (not CONTROL):
        host.signal(signal.SIGSTOP)
    server.plug(False)
    crashed = server.crash()
    survivor.process.kill()
    is_right = True
    for name, vm in (partners | {"stream": outsider, "survivor": outsider}).items():
        end = vm(f"outcome('{name}', 2)")
        print(f"{name}: expected ECONNRESET within 2 s; came:", told(end, crashed))
        is_right &= in_time(end, crashed)
    is_marked = "OutType254" in near.sh("cat /proc/net/snmp")  # by which a guest tells a crash from an exit
    return is_right and is_marked and near("talk('bystander')") == "ok"


run(case)
