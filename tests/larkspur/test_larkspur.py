"""Larkspur by itself, on loopback: it must count honestly, and notice what goes wrong."""

import collections
import contextlib
import functools
import json
import os
import random
import signal
import socket
import subprocess
import threading
import time

import pytest
from harness import BUILD, Process, wait_until

LARKSPUR = BUILD / "lib" / "nearwire" / "larkspur"
PORT = 7400
GATEWAY, FRONT, MIDDLE, STORE = range(4)


class Shop:
    """Hosts of four VMs, each VM with a loopback address of its own."""

    def __init__(self, folder):
        self._folder = folder
        self._network = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
        self.processes = []

    def address(self, number):
        return f"{self._network}.{number + 1}"

    def start(self, index, *options, hosts=1, connections=60, store=STORE, **popen):
        topology = self._folder / f"topology{len(self.processes)}"
        numbers = [store if vm == STORE else vm for vm in range(4 * hosts)]
        topology.write_text("".join(f"{self.address(n)} host{vm // 4}\n" for vm, n in enumerate(numbers)))
        argv = [LARKSPUR, "--topology", topology, "--index", index, "--connections", connections, *options]
        self.processes.append(Process([str(word) for word in argv], **popen))
        return self.processes[-1]


@pytest.fixture
def shop(tmp_path):
    made = Shop(tmp_path)
    yield made
    for process in made.processes:
        process.kill_group()


def reports(process):
    return [json.loads(line) for line in process.output().splitlines() if '"version"' in line]


def total(processes):
    counts = collections.Counter()
    for process in processes:
        for report in reports(process):
            counts.update({name: value for name, value in report.items() if name != "latency_ns"})
    return counts


def ask_for_report(process):
    before = len(reports(process))
    print("report", file=process.stdin, flush=True)
    return wait_until(lambda: reports(process)[before:], "a report")[0]


def test_a_request_makes_13_calls_with_the_local_share(shop):
    processes = [shop.start(vm, "--concurrency", 8, "--seconds", 2, hosts=2) for vm in range(8)]
    for process in processes:
        process.finish()
    counts = total(processes)
    assert counts["calls"] / counts["requests"] == pytest.approx(13, rel=0.1)
    assert counts["local_calls"] / counts["calls"] == pytest.approx(0.85, abs=0.03)
    assert counts["wrong"] == counts["errors"] == counts["failed_requests"] == 0


def test_an_open_loop_charges_a_stall_to_the_requests_due_in_it(shop):
    processes = [shop.start(vm, "--rate", 200, "--seconds", 3) for vm in range(4)]
    processes[GATEWAY].wait_for_output("ready")
    processes[GATEWAY].send_signal(signal.SIGSTOP)
    time.sleep(1)
    processes[GATEWAY].send_signal(signal.SIGCONT)
    processes[GATEWAY].finish()
    (report,) = reports(processes[GATEWAY])
    assert sum(count for nanoseconds, count in report["latency_ns"] if nanoseconds > 500e6) > 50


def test_workers_share_a_vms_connections_and_replace_them_with_no_error(shop):
    options = ["--workers", 3, "--lifetime", 0.05, "--shift", 0.1, "--concurrency", 8]
    services = [shop.start(vm, *options) for vm in (FRONT, MIDDLE, STORE)]
    gateway = shop.start(GATEWAY, *options, "--seconds", 1)
    gateway.finish()
    for service in services:
        service.send_signal(signal.SIGTERM)
        wait_until(lambda: len(reports(service)) == 3, "a report from each worker")
    counts = total([gateway])
    assert counts["requests"] > 0 == counts["errors"] == counts["failed_requests"]
    assert total(services)["wrong"] == 0
    assert counts["retired"] > 0


def test_a_request_that_times_out_is_made_three_times_and_then_given_up(shop):
    options = ["--reconnect", "--timeout-ms", 50, "--control"]
    processes = [shop.start(vm, *options, stdin=subprocess.PIPE) for vm in range(4)]
    for process in processes:
        process.wait_for_output("ready")
    gateway = processes[GATEWAY]
    processes[STORE].send_signal(signal.SIGSTOP)
    print("concurrency 1", file=gateway.stdin, flush=True)
    wait_until(lambda: ask_for_report(gateway)["failed_requests"], "a request that is given up")
    assert [total([gateway])[name] for name in ("requests", "retries", "failed_requests")] == [0, 2, 1]
    processes[STORE].send_signal(signal.SIGCONT)
    wait_until(lambda: ask_for_report(gateway)["requests"], "an answer")


def tamper(listener, store, change):
    """Relays one connection, with `change` applied to the store's replies once they are under way."""

    def relay(source, sink, change_after=None):
        with contextlib.suppress(OSError):
            for count, data in enumerate(iter(lambda: source.recv(65536), b"")):
                sink.sendall(change(data) if count == change_after else data)

    with listener.accept()[0] as caller, socket.create_connection((store, PORT)) as callee:
        threading.Thread(target=relay, args=(caller, callee), daemon=True).start()
        relay(callee, caller, change_after=20)


@pytest.mark.parametrize(
    "change",
    [
        lambda data: data[:-1] + bytes([data[-1] ^ 1]),
        lambda data: data[:30] + data[31:],
        lambda data: data + data[-1:],
    ],
    ids=["changed", "lost", "repeated"],
)
def test_one_bad_byte_is_a_wrong_reply(shop, change):
    start = functools.partial(shop.start, connections=3)
    relay = 100
    with socket.create_server((shop.address(relay), PORT)) as listener:
        start(STORE).wait_for_output("ready")
        threading.Thread(target=tamper, args=(listener, shop.address(STORE), change), daemon=True).start()
        middle = start(MIDDLE, store=relay)
        for vm in (FRONT, GATEWAY):
            start(vm, "--concurrency", 1)
        middle.wait_for_output("wrong reply")
    middle.terminate()
    assert middle.wait(30) == 2
    assert total([middle])["wrong"] == 1


def test_a_killed_service_makes_errors_not_wrong_replies_and_is_found_again(shop):
    def start(vm):
        return shop.start(vm, "--concurrency", 8, "--reconnect", "--control", stdin=subprocess.PIPE)

    processes = [start(vm) for vm in range(4)]
    wait_until(lambda: ask_for_report(processes[GATEWAY])["requests"], "requests")
    processes.pop(STORE).kill()
    wait_until(lambda: ask_for_report(processes[GATEWAY])["failed_requests"], "failed requests")
    processes.append(start(STORE))
    wait_until(lambda: ask_for_report(processes[MIDDLE])["connections"] == 20, "new connections")
    ask_for_report(processes[GATEWAY])
    wait_until(lambda: ask_for_report(processes[GATEWAY])["requests"], "requests again")
    for process in processes:
        process.finish()
    counts = total(processes)
    assert counts["wrong"] == 0
    assert counts["reconnects"] >= 20


def test_sigurg_stops_the_load_and_names_the_vm_that_does_not_answer(shop):
    processes = {vm: shop.start(vm) for vm in (FRONT, MIDDLE, STORE)}

    def backlog(vm):
        def answers():
            return [json.loads(line) for line in processes[vm].output().splitlines() if "unanswered" in line]

        before = len(answers())
        processes[vm].send_signal(signal.SIGURG)
        return wait_until(lambda: answers()[before:], "an answer to SIGURG")[0]

    for process in processes.values():
        process.wait_for_output("ready")
    # The load starts only once the store has stopped, so that no answer can be on its way back.
    processes[STORE].send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, processes[STORE].pid, os.WSTOPPED)
    processes[GATEWAY] = shop.start(GATEWAY, "--concurrency", 8)
    wait_until(lambda: backlog(MIDDLE)["waiting_for"] == [STORE], "a call to the stopped store")
    stuck = backlog(GATEWAY)
    assert stuck["unanswered"] == 8 and stuck["waiting_for"] == [FRONT]
    processes[STORE].send_signal(signal.SIGCONT)
    wait_until(lambda: backlog(GATEWAY)["unanswered"] == 0, "the last answers")


@pytest.mark.parametrize(
    "topology, message",
    [
        ("127.0.0.1\n", "line 1: expected ADDRESS HOST"),
        ("127.0.0.1 small\n", "host small needs at least 4 VMs"),
        ("", "no VM 0"),
        ("localhost h\n" * 4, "not a numeric address"),
    ],
)
def test_a_bad_topology_is_named(tmp_path, topology, message):
    (tmp_path / "topology").write_text(topology)
    argv = [LARKSPUR, "--topology", tmp_path / "topology", "--index", "0"]
    done = subprocess.run(argv, capture_output=True, text=True, timeout=30)
    assert done.returncode == 1
    assert message in done.stderr
