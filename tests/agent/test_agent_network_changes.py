"""A connection that the network would no longer carry leaves its rings within a second."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from agent_helpers import LoneAgent, connections, two_vms
from harness import NEARWIRE, PYTHON, wait_until

TICKING_PEER = Path(__file__).with_name("ticking_peer.py")
CLIENT, SERVER = "ip netns exec a", "ip netns exec b"
ESTABLISHED = "ct state established accept"


def table(hook, *rules, sets=""):
    chain = f"type filter hook {hook} priority 0; {'; '.join(rules)};"
    return f"nft 'table inet wall {{ {sets} chain wall {{ {chain} }}; }}'"


class Talk:
    """A client in the VM `a` and a server in `b`, on rings."""

    def __init__(self, agent, address="10.0.2.2", count=1, ports=(7000,), first="true"):
        self.agent = agent
        two_vms(agent)
        self.sh(first)
        self.server = self.start(SERVER)
        self.client = self.start(CLIENT, address, count, *ports)
        wait_until(lambda: agent.status()["totals"]["shm_connections"] == count * len(ports), "rings")
        self.await_ring_bytes()

    def start(self, inside, *args):
        command = [NEARWIRE, "run", "--", PYTHON, TICKING_PEER, *args]
        peer = self.agent.start(*inside.split(), *command, stdin=subprocess.PIPE)
        peer.wait_for_output("ready")
        return peer

    def sh(self, line):
        self.agent.run("sh", "-ec", line)
        return time.monotonic()

    def ask(self, peer, word="report"):
        count = peer.output().count("\n")
        peer.stdin.write(f"{word}\n"), peer.stdin.flush()
        wait_until(lambda: peer.assert_running() or peer.output().count("\n") > count, "the peer's answer")
        return json.loads(peer.output().splitlines()[-1])

    def listed(self, port=None, vm="a"):
        every = connections(self.agent, vm)
        return [each for each in every if not port or f":{port} " in f"{each['local']} {each['remote']} "]

    def await_ring_bytes(self, port=None):
        def sent():
            every = self.listed(port, "a") + self.listed(port, "b")
            return {(each["local"], each["remote"]): each["shm_sent"] for each in every}

        before = sent()
        assert before
        wait_until(lambda: all(now > before.get(ends, 0) for ends, now in sent().items()), "bytes on rings")

    def assert_blocked(self, since, reader=None, port=None, within=1):
        wait_until(lambda: {each["reason_code"] for each in self.listed(port)} == {"blocked"}, "the reason")
        time.sleep(max(since + within + 0.3 - time.monotonic(), 0))
        ends = [end for end in self.ask(reader or self.server) if not port or port in end["ports"]]
        print("the last byte came after", late := max(end["heard"] for end in ends) - since)
        assert late < within
        shown = {(each["path"], each["reason"]) for each in self.listed(port)}
        assert shown == {("tcp", "blocked by the network")}

    def assert_well(self, port=None):
        self.await_ring_bytes(port)
        assert not any(end["error"] for peer in (self.client, self.server) for end in self.ask(peer))

    def pairings(self):
        return self.agent.status()["totals"]["paired_connections"]


@pytest.fixture(params=["tickets", "offers"])
def agent(folder, request):
    """It makes no periodic probes, which would hide an event that is missed."""
    with LoneAgent(folder, "--set", "probe_seconds=0", tickets=request.param == "tickets") as running:
        yield running


def case(name, block, undo, first="true", address="10.0.2.2", reader="server"):
    return pytest.param(first, block, undo, address, reader, id=name)


@pytest.mark.parametrize("first, block, undo, address, reader", [
    case("nftables", f"{SERVER} " + table("input", "tcp dport 7000 drop"), f"{SERVER} nft flush ruleset"),
    case("way-back", table("forward", "tcp sport 7000 drop"), "nft flush ruleset", reader="client"),
    case("set", "nft add element inet wall barred { 10.0.1.2 }", "nft flush set inet wall barred",
         table("forward", "ip saddr @barred drop", sets="set barred { type ipv4_addr; };")),
    case("iptables-nft", f"{CLIENT} iptables-nft -A OUTPUT -p tcp -j REJECT", f"{CLIENT} iptables-nft -F"),
    case("iptables-legacy", f"{SERVER} iptables-legacy -R INPUT 1 -p tcp -j DROP",
         f"{SERVER} iptables-legacy -F", f"{SERVER} iptables-legacy -A INPUT -p tcp -j ACCEPT"),
    case("ip6tables-legacy", "ip6tables-legacy -A FORWARD -p tcp -j DROP", "ip6tables-legacy -F",
         address="fd00:2::2"),
    case("ipset", "ipset swap barred next", "ipset flush barred",
         "ipset create barred hash:ip; ipset add barred 10.0.9.9;"
         "ipset create next hash:ip; ipset add next 10.0.1.2;"
         "iptables-nft -A FORWARD -m set --match-set barred src -j DROP"),
    case("tc", "tc qdisc add dev b root pfifo limit 0", "tc qdisc del dev b root"),
    case("link", "ip link set dev b down", "ip link set dev b up"),
    case("route", f"{CLIENT} ip route add blackhole 10.0.2.2", f"{CLIENT} ip route del 10.0.2.2"),
    case("forwarding", "sysctl net.ipv4.ip_forward=0", "sysctl net.ipv4.ip_forward=1"),
    case("conntrack", "conntrack -D -p tcp --dport 7000", "nft flush ruleset",
         table("forward", ESTABLISHED, "tcp flags syn accept", "meta l4proto tcp drop")),
])
def test_a_change_blocks_the_connection_until_it_is_undone(agent, first, block, undo, address, reader):
    talk = Talk(agent, address, first=first)
    time.sleep(0.8)  # The probes that follow the set-up must not find the block.
    talk.assert_blocked(talk.sh(block), getattr(talk, reader))
    talk.sh(undo)
    talk.assert_well()


@pytest.mark.parametrize("iptables", ["iptables-nft", "iptables-legacy"])
def test_a_first_ipset_is_watched_from_its_rule_on(agent, iptables):
    talk = Talk(agent)
    time.sleep(0.8)  # The agent finds no sets.
    talk.sh(f"{SERVER} ipset create barred hash:ip")
    talk.sh(f"{SERVER} {iptables} -A INPUT -m set --match-set barred src -j DROP")
    time.sleep(1.5)  # The probes that follow the rule must not find the block.
    talk.assert_blocked(talk.sh(f"{SERVER} ipset add barred 10.0.1.2"))


def test_an_idle_connection_is_blocked_before_its_next_byte(agent):
    talk = Talk(agent, ports=(7000, 7001))
    talk.ask(talk.client, "rest"), talk.ask(talk.server, "rest")
    since = talk.sh(table("forward", "tcp dport 7000 drop"))
    time.sleep(1)
    talk.ask(talk.client, "tick"), talk.ask(talk.server, "tick")
    talk.assert_well(7001)
    talk.assert_blocked(since, port=7000)
    wait_until(lambda: agent.status()["tcp_reasons"].get("blocked"), "status to count its bytes")


def test_a_rule_for_one_clients_port_spares_the_others(agent):
    talk = Talk(agent, count=3)
    ports = [end["ports"][0] for end in talk.ask(talk.client)]
    talk.assert_blocked(talk.sh(table("forward", f"tcp sport {ports[1]} drop")), port=ports[1])
    talk.assert_well(ports[0]), talk.assert_well(ports[2])


def test_a_rule_holds_for_thousands_of_idle_connections(agent):
    talk = Talk(agent, count=4500, ports=(7000, 7001))
    talk.ask(talk.client, "rest"), talk.ask(talk.server, "rest")
    since = talk.sh(table("forward", "tcp dport 7001 drop"))
    time.sleep(1)
    talk.ask(talk.client, "tick"), talk.ask(talk.server, "tick")

    def heard(port):
        return [end["heard"] for end in talk.ask(talk.server) if port in end["ports"]]

    wait_until(lambda: min(heard(7000)) > since + 2, "the others' bytes")
    assert max(heard(7001)) < since + 1


def test_a_rejection_resets_the_connection(agent):
    talk = Talk(agent)
    since = talk.sh(f"{SERVER} " + table("input", "tcp dport 7000 reject with tcp reset"))
    wait_until(lambda: talk.ask(talk.client)[0]["error"] == "ECONNRESET", "the reset")
    assert talk.ask(talk.server)[0]["heard"] < since + 1


def test_rules_that_let_established_connections_through_cost_them_no_rings(agent):
    talk = Talk(agent, count=5, first=table("forward", ESTABLISHED))
    before = talk.pairings()
    for _ in range(40):
        talk.sh("nft flush chain inet wall wall; " + table("forward", ESTABLISHED, "meta l4proto tcp drop"))
        time.sleep(0.05)
    time.sleep(1)
    talk.assert_well()
    assert talk.pairings() == before


@pytest.mark.parametrize("tickets", [True, False], ids=["tickets", "offers"])
def test_a_block_with_no_event_takes_effect_with_the_periodic_probe(folder, tickets):
    with LoneAgent(folder, "--set", "probe_seconds=2", tickets=tickets) as agent:
        talk = Talk(agent)
        time.sleep(0.8)
        since = talk.sh("ip neighbour replace 10.0.2.2 lladdr 02:00:00:00:00:99 dev b")
        talk.assert_blocked(since, within=2 + 2 + 1)
        talk.sh("ip neighbour del 10.0.2.2 dev b")
        talk.assert_well()


def test_a_new_worker_finds_a_block_from_its_absence(agent):
    talk = Talk(agent)
    status = agent.status()
    os.kill(status["pid"], signal.SIGSTOP), os.kill(status["worker_pid"], signal.SIGKILL)
    since = talk.sh(table("forward", "tcp dport 7000 drop"))
    os.kill(status["pid"], signal.SIGCONT)
    wait_until(lambda: agent.process.output().count("agent_ready") == 2, "the next worker")
    talk.assert_blocked(since, within=time.monotonic() - since + 1)
