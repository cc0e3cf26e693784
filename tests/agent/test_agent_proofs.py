"""Ends of different connections that have the same addresses and ports are never paired."""

import json
import subprocess
import time
from pathlib import Path

import pytest
from agent_helpers import PORT, LoneAgent, connections
from harness import NEARWIRE, PYTHON, wait_until
from test_agent_networks import register, route_to, start_echo, two_vms

NAMED_PEER = Path(__file__).with_name("named_peer.py")


@pytest.fixture
def agent(folder):
    with LoneAgent(folder) as running:
        yield running


def peer(agent, vm, *args, plain=False):
    command = [*["ip", "netns", "exec", vm] * bool(vm), *[NEARWIRE, "run", "--"] * (not plain), PYTHON]
    process = agent.start(*command, NAMED_PEER, *args, stdin=subprocess.PIPE)
    process.wait_for_output("connected" if args[0] == "call" else "listening")
    return process


def expect_own_answers(clients, until=lambda: True):
    """Each client talks in turn, with pauses in which the agent can pair it."""
    for turn in range(200):
        for name, client in clients.items():
            print(f"turn {turn}", file=client.stdin, flush=True)
            client.wait_for_output(f"turn {turn}: ")
            assert f"turn {turn}: ['{name}']" in client.output()
            time.sleep(0.1)
        if turn >= 3 and until():
            return
    pytest.fail("the connections never took their paths")


def paths(agent, vm):
    return sorted(each["path"] for each in connections(agent, vm))


def test_a_transparent_proxy_is_not_bypassed(agent):
    two_vms(agent)
    agent.run("sh", "-c", """set -e
        ip rule add iif a lookup 100
        ip rule add iif b lookup 100
        ip route add local default dev lo table 100""")
    peer(agent, "b", "serve")
    peer(agent, None, "relay", plain=True)
    client = peer(agent, "a", "call", "alice", "10.0.2.2", PORT)
    expect_own_answers({"alice": client}, lambda: agent.status()["offers"] > 0)
    expect_own_answers({"alice": client})
    assert agent.status()["totals"]["paired_connections"] == 0


def test_two_routing_domains_with_the_same_addresses_keep_their_own_streams(agent):
    two_vms(agent)
    agent.run("sh", "-c", """set -e
        ip netns add elsewhere
        ip -n a link add eth1 up type veth peer eth0 netns elsewhere
        ip -n elsewhere link set eth0 up
        ip -n elsewhere address add 10.0.2.2/16 dev eth0
        ip -n a address add 10.0.1.2/32 dev eth1
        ip -n a route add 10.0.2.2 dev eth1 table 100
        ip -n a rule add oif eth1 lookup 100
        ip netns exec a sysctl -qw net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.eth1.rp_filter=0""")
    peer(agent, "b", "serve")
    peer(agent, "elsewhere", "serve", plain=True)
    expect_own_answers({name: peer(agent, "a", "call", name, "10.0.2.2", PORT, device)
                        for name, device in [("alice", "eth1"), ("bob", "eth0")]},
                       lambda: paths(agent, "a") == ["shm", "tcp"])


@pytest.mark.parametrize("server, address", [(None, "10.0.1.1"), ("b", "10.0.2.2")])
def test_a_redirected_port_that_clashes_with_a_direct_one(agent, server, address):
    register(agent, "a", route_to(agent, "a", 1))
    if server:
        register(agent, server, route_to(agent, server, 2))
    else:
        agent.cli("vm", "add", "host", "--netns", f"/proc/{agent.process.pid}/ns/net", "--address", address)
    agent.run(*["ip", "netns", "exec", server] * bool(server), "nft", f"""table ip nat {{
        chain services {{ type nat hook prerouting priority -100; tcp dport 80 redirect to :{PORT}; }}
        chain sources {{ type nat hook input priority 100; }}
    }}""")
    peer(agent, server, "serve")
    expect_own_answers({name: peer(agent, "a", "call", name, address, port)
                        for name, port in [("alice", 80), ("bob", PORT)]},
                       lambda: not server or paths(agent, "a") == ["shm", "shm"])


def test_without_bpf_nothing_is_paired_and_the_operator_is_told(folder):
    filtered = folder / "filtered"
    filtered.write_text(f"""#!{PYTHON}
import ctypes, os, struct, sys
LOAD, IF_EQUAL, RETURN, SYS_BPF, EPERM, ALLOW, PR_SET_SECCOMP = 0x20, 0x15, 6, 321, 0x50001, 0x7FFF0000, 22
steps = [(LOAD, 0, 0, 0), (IF_EQUAL, 0, 1, SYS_BPF), (RETURN, 0, 0, EPERM), (RETURN, 0, 0, ALLOW)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
assert ctypes.CDLL(None).prctl(PR_SET_SECCOMP, 2, struct.pack("HP", len(steps), ctypes.addressof(code))) == 0
os.execv("{NEARWIRE}", ["{NEARWIRE}", *sys.argv[1:]])
""")
    filtered.chmod(0o755)
    with LoneAgent(folder, program=filtered) as agent:
        two_vms(agent)
        client = start_echo(agent, "10.0.2.2")
        wait_until(lambda: "BPF is refused" in agent.cli("ss", "a").stdout, "ss to name the cause")
        client.finish()
        assert agent.status()["totals"]["paired_connections"] == 0
        doctor = agent.cli("doctor", "--json", check=False)
        finding = next(each for each in json.loads(doctor.stdout)["checks"] if each["check"] == "bpf")
        assert doctor.returncode == 1 and "refused to the agent" in finding["detail"]
