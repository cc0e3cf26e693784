"""Address translation, firewalls, tenants and namespaces that the lab did not make."""

import json
import signal
import subprocess
import time
from pathlib import Path

import pytest
from agent_helpers import ECHO_PEER, PORT, LoneAgent, host0, register, route_to, two_vms, wait_for_path
from harness import NEARWIRE, PYTHON, wait_until

SERVICE = {4: "10.96.0.1", 6: "fd96::1"}
EITHER_WAY = pytest.mark.parametrize("tickets", [True, False], ids=["tickets", "offers"])


@pytest.fixture
def tickets():
    return False


@pytest.fixture
def agent(folder, tickets):
    with LoneAgent(folder, tickets=tickets) as running:
        yield running


def start_echo(agent, address, port=PORT, client="a", server="b"):
    def peer(vm, *args, **options):
        inside = ["ip", "netns", "exec", vm]
        return agent.start(*inside, NEARWIRE, "run", "--", PYTHON, ECHO_PEER, *args, **options)

    peer(server, PORT).wait_for_output("listening")
    return peer(client, port, address, stdin=subprocess.PIPE)


@EITHER_WAY
@pytest.mark.parametrize("version, place, masquerade",
                         [(4, "host", False), (4, "host", True), (6, "host", False), (4, "client", False)])
def test_a_service_address_uses_rings(agent, version, place, masquerade):
    two_vms(agent)
    family, backend = ("ip", "10.0.2.2") if version == 4 else ("ip6", "[fd00:2::2]")
    inside, hook = ([], "prerouting") if place == "host" else (["ip", "netns", "exec", "a"], "output")
    agent.run(*inside, "nft", f"""table {family} nat {{
        chain services {{
            type nat hook {hook} priority -100
            {family} daddr {SERVICE[version]} tcp dport 80 dnat to {backend}:{PORT}
        }}
        chain sources {{ type nat hook postrouting priority 100; {"masquerade random;" * masquerade} }}
    }}""")
    client = start_echo(agent, SERVICE[version], 80)
    assert SERVICE[version] in wait_for_path(agent, "a", "shm")["remote"]
    assert wait_for_path(agent, "b", "shm")["remote"].startswith("10.0.2.1:") == masquerade
    client.finish()


def add_forgetful_firewall(agent):
    agent.run("nft", """table inet firewall { chain forward {
        type filter hook forward priority 0
        ct state established accept
        tcp flags syn accept
        meta l4proto tcp reject with tcp reset
    }; }""")
    agent.run("sysctl", "net.netfilter.nf_conntrack_tcp_loose=0",
              "net.netfilter.nf_conntrack_tcp_timeout_established=6")


@EITHER_WAY
@pytest.mark.parametrize("probe_seconds, survives", [(60, True), (0, False)])
def test_a_stateful_firewall_remembers_a_connection_on_rings(folder, tickets, probe_seconds, survives):
    with LoneAgent(folder, "--set", f"probe_seconds={probe_seconds}", tickets=tickets) as agent:
        two_vms(agent)
        add_forgetful_firewall(agent)
        client = start_echo(agent, "10.0.2.2")
        wait_for_path(agent, "a", "shm")
        time.sleep(13)
        client.assert_running()
        agent.cli("agent", "drain")
        if survives:
            wait_for_path(agent, "a", "tcp")
            client.finish()
        else:
            wait_until(lambda: any("ConnectionResetError" in end.output() for end in agent.processes),
                       "the firewall to reset whichever end sends first")


def stop_between_exchanges(client):
    """An answer that is left unread is recalled, and its connection then rests on TCP."""
    pselect, process = "270 ", Path(f"/proc/{client.pid}")
    client.send_signal(signal.SIGSTOP)
    wait_until(lambda: "State:\tT" in (process / "status").read_text(), "the client to stop")
    if (process / "syscall").read_text().startswith(pselect):
        return True
    client.send_signal(signal.SIGCONT)
    return False


@EITHER_WAY
def test_a_firewall_remembers_a_connection_that_rests_on_rings(agent):
    """A probe that waited for the next heartbeat would come after the firewall's timeout."""
    two_vms(agent)
    add_forgetful_firewall(agent)
    client = start_echo(agent, "10.0.2.2")
    wait_for_path(agent, "a", "shm")
    wait_until(lambda: stop_between_exchanges(client), "a stop between two exchanges")
    time.sleep(10)
    client.send_signal(signal.SIGCONT)
    agent.cli("agent", "drain")
    wait_for_path(agent, "a", "tcp")
    client.finish()


def test_tenants_with_the_same_addresses_and_ports_keep_their_own_streams(agent):
    clients = []
    for tenant in ["red", "blue"]:
        near, far = f"{tenant}1", f"{tenant}2"
        agent.run("sh", "-c", f"""set -e
            ip netns add {near}
            ip netns add {far}
            ip -n {near} link add eth0 up type veth peer eth0 netns {far}
            ip -n {far} link set eth0 up
            ip -n {near} address add 10.0.0.1/24 dev eth0
            ip -n {far} address add 10.0.0.2/24 dev eth0
            ip netns exec {near} sysctl 'net.ipv4.ip_local_port_range=40000 40000'""")
        register(agent, near, ["10.0.0.1"], "--tenant", tenant)
        register(agent, far, ["10.0.0.2"], "--tenant", tenant)
        if tenant == "red":
            agent.cli("agent", "tcp", "--vm", "red1", "--vm", "blue2")
        clients.append(start_echo(agent, "10.0.0.2", client=near, server=far))
    # Only red2 and blue1 may pair now, and their offers mirror each other exactly.
    for vm in ["red2", "blue1"]:
        wait_for_path(agent, vm, "tcp", "operator")  # which is said only of an end that has offered
    assert agent.status()["offers"] >= 2
    assert agent.status()["channels"] == 0
    agent.cli("agent", "tcp", "--undo", "--vm", "red1", "--vm", "blue2")
    for vm in ["red1", "blue1"]:
        assert wait_for_path(agent, vm, "shm")["local"] == "10.0.0.1:40000"
    for client in clients:
        client.finish()


def test_namespaces_are_discovered_and_followed(folder):
    with LoneAgent(folder, "--set", "discovery.enabled=true") as agent:
        def known():
            return {vm["name"]: vm["addresses"] for vm in agent.status()["vms"]}

        expected = {"a": route_to(agent, "a", 1), "b": route_to(agent, "b", 2)}
        wait_until(lambda: known() == expected, "both namespaces and their addresses")
        client = start_echo(agent, "10.0.2.2")
        wait_for_path(agent, "a", "shm")
        agent.cli("agent", "reload")
        wait_for_path(agent, "a", "shm")

        route_to(agent, "rival", 3)
        agent.run("ip", "-n", "rival", "address", "add", "10.0.1.2/32", "dev", "eth0")
        wait_for_path(agent, "a", "tcp", "address not registered")
        agent.run("ip", "netns", "delete", "rival")
        wait_until(lambda: known() == expected, "the rival to go")
        wait_for_path(agent, "a", "shm")

        agent.cli("vm", "add", "named", "--netns", "/run/netns/a", "--address", "10.0.1.2")
        assert sorted(known()) == ["b", "named"]
        wait_for_path(agent, "named", "shm")
        client.finish()
        events = [json.loads(line)["event"] for line in agent.process.output().splitlines()]
        assert "vm_removed" in events


MANY_CONNECTIONS = """
import select, socket, sys
connections = [socket.create_connection(sys.argv[1:3]) for _ in range(50)]
while not select.select([sys.stdin], [], [], 0)[0]:
    connections[0].send(b"x"), connections[0].recv(1)
for round in range(1 << 30):
    for connection in connections:
        connection.send(b"x"), connection.recv(1)
    if round == 200:
        print("busy", flush=True)
"""


def test_connections_to_another_host_are_not_offered_until_their_peer_arrives(make_lab):
    lab = make_lab(2, 2, up_args=["--set", "cgroup="])  # no ticket names a peer in another kernel
    lab.start("vm2", PYTHON, ECHO_PEER, PORT).wait_for_output("listening")
    client = lab.start("vm0", PYTHON, "-c", MANY_CONNECTIONS, lab.addr("vm2"), PORT, stdin=subprocess.PIPE)
    # One goes first. Together, all could be offered before a slow agent has refused any.
    wait_until(lambda: host0(lab)["offers"] >= 1, "the first offer")
    client.stdin.close()
    client.wait_for_output("busy")
    assert 1 <= host0(lab)["offers"] < 50
    lab.migrate("vm2", "host0")
    wait_until(lambda: lab.totals()["shm_connections"] == 50, "every connection to take a slot")
