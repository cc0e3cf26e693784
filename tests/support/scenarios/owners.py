"""Deaths that are reported late or never."""

import signal
import time

from rig.hosts import Host, Vm, in_time, need, now, told

STRAYS = "tcp flags & syn == 0 ct state != established drop;"


def replace_unreported(rules):
    """A VM with these firewall rules follows one whose death nobody reports. True if the old one's partner is told in time."""
    one, two = Host(1), Host(2)
    client, old = Vm("client", one, "10.0.0.1").add(), Vm("old", two, "10.0.0.2").add(pid=False)
    new = Vm("new", one)  # with the old one's MAC already, its IPv6 start-up would draw that one's packets
    if rules:
        new.sh(f"nft 'table inet wall {{ chain in {{ type filter hook input priority 0; {rules} }}; }}'")
    old("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')")
    time.sleep(1)
    old.crash()
    new.gain("10.0.0.2")
    new.sh("ip link set eth0 address " + old.mac)
    new.add()
    crashed = now() - 0.1  # as on an idle machine. No agent could know of it before the `vm add`
    end = client("outcome('c', 5)")
    print("expected: ECONNRESET within 2 s; came:", told(end, crashed))
    return in_time(end, crashed)


def report_after_answers(seconds, reloads=False):
    """With no fleet, a missing VM answers for so long, and is then reported as crashed. True if its partner is told in time."""
    one = Host(1, peers=())
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", one, "10.0.0.2").add()
    server("serve()")
    need(client("dial('c', '10.0.0.2')") == "ok", "no connection")
    client("block('c')")
    one.nw("vm depart server")
    server.process.kill(), time.sleep(seconds)
    if reloads:
        one.agent.send_signal(signal.SIGHUP), time.sleep(2)
    server.crash()
    one.nw("vm remove server --crashed")
    reported = now()
    end = client("outcome('c', 5)")
    print("expected: ECONNRESET within 2 s; came:", told(end, reported))
    return in_time(end, reported)
