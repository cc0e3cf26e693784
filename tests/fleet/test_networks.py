"""Real agents on networks that are slow, lossy or partly cut. With one VM a host, vmN is on hostN."""

import subprocess
import time

import pytest
from harness import PYTHON, wait_until
from partners import PORT, PROMISE, Partner, act, fleets, serve

UPLOAD = """
import socket, sys, threading
def send(connection):
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
    while True:
        connection.send(bytes(65536))
connections = [socket.create_connection((sys.argv[1], 7100)) for _ in range(100)]
print("connected", flush=True)
input()
for connection in connections:
    threading.Thread(target=send, args=(connection,)).start()
"""
SINK = """
import socket, threading
def drain(connection):
    while connection.recv(65536):
        pass
listener = socket.create_server(("", 7100), backlog=128)
while True:
    threading.Thread(target=drain, args=(listener.accept()[0],)).start()
"""
BURST = """
import socket, sys
SO_SNDBUFFORCE = 32
sender = socket.socket(type=socket.SOCK_DGRAM)
sender.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 8 << 20)
for _ in range(360):
    sender.sendto(bytes(1000), (sys.argv[1], 7100))
"""
PINGERS = """
import socket
icmp = socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_ICMP)
for _ in range(64):
    packet, (sender, _) = icmp.recvfrom(100)
    if packet[20] == 8:
        print(sender)
"""


def in_namespace(lab, name, *command):
    enter = ["nsenter", f"--net=/run/nearwire/labs/{lab.name}/netns/{name}"]
    return subprocess.check_output([*enter, *command], text=True)


def in_fabric(lab, *command):
    in_namespace(lab, "fabric", *command)


@pytest.mark.parametrize("link, sender, receiver", [("up-host0", "vm0", "vm2"), ("to-host0", "vm2", "vm0")])
def test_bulk_traffic_in_a_deep_queue_costs_no_idle_connection(make_lab, link, sender, receiver):
    lab = make_lab(3, 2)
    serve(lab, "vm1")
    partners = [Partner(lab, vm, "vm1", "again") for vm in ("vm3", "vm4")]
    lab.serve(receiver, 7100, PYTHON, "-c", SINK)
    upload = lab.start(sender, PYTHON, "-c", UPLOAD, lab.addr(receiver), stdin=subprocess.PIPE)
    upload.wait_for_output("connected")
    in_fabric(lab, *f"tc qdisc add dev {link} root tbf rate 5mbit burst 32k limit 1514000".split())
    print(file=upload.stdin, flush=True)
    time.sleep(3 * PROMISE)
    in_fabric(lab, "tc", "qdisc", "del", "dev", link, "root")
    for partner in partners:
        partner.assert_intact()


@pytest.mark.parametrize("inside, outside", [("vm0", "vm2"), ("host0", "host1")])
@pytest.mark.parametrize("link", ["up-host0", "to-host0"])
def test_neither_does_a_burst_that_no_tcp_socket_takes(make_lab, link, inside, outside):
    """The burst waits ahead of every probe for 3 s."""
    lab = make_lab(3, 2)
    serve(lab, "vm1")
    partners = [Partner(lab, vm, "vm1", "again") for vm in ("vm3", "vm4")]
    sender, receiver = (inside, outside) if link == "up-host0" else (outside, inside)
    hosts = {"host0": "10.2.0.1", "host1": "10.2.0.2"}
    in_fabric(lab, *f"tc qdisc add dev {link} root tbf rate 1mbit burst 4k limit 1000000".split())
    in_namespace(lab, sender, PYTHON, "-c", BURST, hosts.get(receiver) or lab.addr(receiver))
    time.sleep(2 * PROMISE)
    in_fabric(lab, "tc", "qdisc", "del", "dev", link, "root")
    for partner in partners:
        partner.assert_intact()


def test_nor_one_that_only_a_bystander_hears(make_lab):
    """Of twelve hosts, three do not observe host0, and so do not ping it."""
    lab = make_lab(12, 1)
    wait_until(lambda: all(fleet["reachable_hosts"] == 12 for fleet in fleets(lab)), "the fleet to form")

    def find_bystanders():
        pingers = in_namespace(lab, "host0", PYTHON, "-c", PINGERS).split()
        others = [f"vm{host}" for host in range(1, 12) if f"10.2.0.{host + 1}" not in pingers]
        return len(others) == 3 and others

    receiver, judge, _ = wait_until(find_bystanders, "eight observers")
    serve(lab, "vm0")
    partner = Partner(lab, judge, "vm0", "again")
    in_fabric(lab, *"tc qdisc add dev up-host0 root tbf rate 1mbit burst 4k limit 1000000".split())
    in_namespace(lab, "vm0", PYTHON, "-c", BURST, lab.addr(receiver))
    time.sleep(2 * PROMISE)
    in_fabric(lab, "tc", "qdisc", "del", "dev", "up-host0", "root")
    partner.assert_intact()


def test_two_hosts_that_lose_each_other_keep_their_connections_and_hear_of_crashes(make_lab):
    lab = make_lab(3, 2)
    for vm in "vm0", "vm1":
        serve(lab, vm)
    partner, survivor = Partner(lab, "vm2", "vm0"), Partner(lab, "vm2", "vm1", "again")
    ports = '{ "to-host0", "to-host1" }'
    chain = f"chain c {{ type filter hook forward priority 0; iifname {ports} oifname {ports} drop; }}"
    in_fabric(lab, "nft", f"table bridge split {{ {chain}; }}")
    time.sleep(1.5 * PROMISE)
    partner.assert_failed(act(lab, "crash", "vm0"))
    assert fleets(lab)[2]["datagrams_forwarded"] > 0
    in_fabric(lab, "nft", "delete table bridge split")
    survivor.assert_intact()


@pytest.mark.parametrize("ipv6", [False, True])
def test_one_idle_connection_outlives_a_cut_of_the_agents_under_loss(make_lab, ipv6):
    lab = make_lab(2, 1)
    serve(lab, "vm0")
    partner = Partner(lab, "vm1", "vm0", "again", ipv6=ipv6)
    in_fabric(lab, "ip", "link", "set", "host0", "down")
    act(lab, "loss", "host0", 20)
    time.sleep(4 * PROMISE)
    act(lab, "loss", "host0", 0)
    assert [fleet["host_verdicts"] for fleet in fleets(lab)] == [0, 0]
    partner.assert_intact()


def test_a_waiting_connect_fails_though_the_news_is_late(make_lab):
    lab = make_lab(2, 1)
    act(lab, "pause", "vm0")
    call = "import socket, sys; print('calling', flush=True); socket.create_connection(sys.argv[1:])"
    caller = lab.start("vm1", PYTHON, "-c", call, lab.addr("vm0"), PORT)
    caller.wait_for_output("calling")
    act(lab, "pause", "host1")
    crashed = act(lab, "crash", "vm0")
    time.sleep(max(0, crashed + 1.1 - time.time()))
    act(lab, "resume", "host1")
    caller.wait(20)
    assert "Connection" in caller.output() and time.time() - crashed < PROMISE


def test_a_patient_fleet_keeps_connections_through_a_cut_and_reports_a_vms_crash_in_time(make_lab):
    lab = make_lab(2, 2, up_args=["--set", "fleet.partition_ms=patient"])
    for vm in "vm0", "vm1":
        serve(lab, vm)
    survivor, partner = Partner(lab, "vm2", "vm0", "again"), Partner(lab, "vm2", "vm1")
    act(lab, "partition", "host0")
    time.sleep(1.5 * PROMISE)
    act(lab, "heal", "host0")
    survivor.assert_intact()
    wait_until(lambda: all(fleet["long_silences"] > 0 for fleet in fleets(lab)), "the silence to be counted")
    partner.assert_failed(act(lab, "crash", "vm1"))


@pytest.mark.parametrize("setting", ["4000", "never"])
def test_an_operator_can_have_longer_partitions_kept(make_lab, setting):
    lab = make_lab(2, 2, up_args=["--set", f"fleet.partition_ms={setting}"])
    for vm in "vm0", "vm1":
        serve(lab, vm)
    survivor, partner = Partner(lab, "vm2", "vm0", "again"), Partner(lab, "vm2", "vm1")
    last = Partner(lab, "vm2", "vm0")
    act(lab, "partition", "host0")
    time.sleep(1.25 * PROMISE)
    act(lab, "heal", "host0")
    survivor.assert_intact()
    partner.assert_failed(act(lab, "crash", "vm1"))
    began, crashed = time.time(), act(lab, "crash", "host0")
    if setting == "never":
        time.sleep(1.5 * PROMISE)
        last.process.assert_running()
        last.assert_failed(act(lab, "start", "host0"))
    else:
        assert began + 3.7 < last.report()["at"] < crashed + 4 + PROMISE
