"""`vm depart` rouses processes that sleep, and their calls show no sign of it."""

import errno
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from subprocess import PIPE

import pytest
from harness import PYTHON, TEST_BIN, wait_until

PORT = 7000
SLEEP_MS = 4000
ECHO = f"""
import socket, threading
def echo(peer):
    while byte := peer.recv(1): peer.send(byte)
listener = socket.create_server(("", {PORT}))
while True: threading.Thread(target=echo, args=listener.accept()[:1]).start()
"""
# Each line of its input lets it go on from talking to pausing.
PAUSER = f"""
import ctypes, select, signal, socket, sys
signal.signal(signal.SIGUSR1, lambda *_: None)
connection = socket.create_connection((sys.argv[1], {PORT}))
for turn in range(99):
    while not select.select([0], [], [], 0.002)[0]: connection.send(b"x"); connection.recv(1)
    input(); ctypes.CDLL(None).pause(); print(f"woken {{turn}}.", flush=True)
"""
PAUSE = "34 "  # its number in /proc/PID/syscall
ROUSED = {"nanosleep": 0, "poll": 0, "select": 0, "futex": -errno.ETIMEDOUT, "epoll": 0}
ROUSED_BY_ANOTHER_THREAD = {"write": 1 << 20, "waitall": 2}
LEFT_ASLEEP = {"masked_epoll": 0, "sigtimedwait": -errno.EAGAIN, "timed_read": -errno.EAGAIN}
RESULTS = ROUSED | ROUSED_BY_ANOTHER_THREAD | LEFT_ASLEEP


def has_channel(process):
    return "nearwire-channel" in Path(f"/proc/{process.pid}/maps").read_text()


@pytest.mark.parametrize("program", ["sleeper", "sleeper_static", "sleeper_musl"])
def test_calls_end_as_and_when_they_would_have(make_lab, program):
    lab = make_lab(1, 2)
    lab.serve("vm0", PORT, PYTHON, "-c", ECHO)
    address = lab.addr("vm0")
    sleepers = {call: lab.start("vm1", TEST_BIN / program, address, call, stdin=PIPE) for call in RESULTS}
    wait_until(lambda: all(map(has_channel, sleepers.values())), "channels")
    for sleeper in sleepers.values():
        print(file=sleeper.stdin, flush=True)
    for sleeper in sleepers.values():
        sleeper.wait_for_output("asleep")
    time.sleep(SLEEP_MS / 2000)
    departed = int(time.monotonic() * 1000)
    lab.cli("vm", "depart", "vm1", "--state-dir", lab.state_folder("host0"))
    roused = [sleepers[call] for call in ROUSED | ROUSED_BY_ANOTHER_THREAD]
    wait_until(lambda: not any(map(has_channel, roused)), "the sleepers to let go")
    assert [each.output() for each in roused] == ["asleep\n"] * len(roused)
    seen = {}
    for call, sleeper in sleepers.items():
        result, began, ended = map(int, sleeper.finish().split()[1:])
        is_punctual = began + SLEEP_MS <= ended < departed + SLEEP_MS
        seen[call] = result, is_punctual
    assert seen == {call: (result, True) for call, result in RESULTS.items()}


def test_a_signal_that_comes_during_the_rousing_ends_the_call(make_lab):
    lab = make_lab(1, 2, env={"NEARWIRE_EAGER": "1"})
    lab.serve("vm0", PORT, PYTHON, "-c", ECHO)
    pauser = lab.start("vm1", PYTHON, "-c", PAUSER, lab.addr("vm0"), stdin=PIPE)
    vm = ["vm1", "--state-dir", lab.state_folder("host0")]

    def is_pausing():
        return Path(f"/proc/{pauser.pid}/syscall").read_text().startswith(PAUSE)

    with ThreadPoolExecutor() as pool:
        for turn in range(10):
            wait_until(lambda: has_channel(pauser), "a channel")
            print(file=pauser.stdin, flush=True)
            wait_until(is_pausing, "the pause")
            departure = pool.submit(lab.cli, "vm", "depart", *vm)
            while is_pausing() and not departure.done():
                pass
            pauser.send_signal(signal.SIGUSR1)
            pauser.wait_for_output(f"woken {turn}.")
            departure.result()
            lab.cli("vm", "arrive", *vm)
