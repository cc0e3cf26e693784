#!/usr/bin/python3
# Status: fixed
# Runs: 25
# Cores: 2
"""A program that has used rings reads an empty pipe, until a signal whose handler has no SA_RESTART ends that.
The signal is sent with tgkill, as pthread_kill and a thread's timer do, while the VM departs.

Control: it is sent once the departure is over.
"""

import ctypes
import os
import signal
import time
from pathlib import Path

from rig.commands import NEARWIRE, expect, hear, nw, spawn, tell, until
from rig.roles import LAB, accepted, address, connected, run, start, wait_to_be_told, warm
from rig.verdict import CONTROL

TGKILL, READ = 234, "0 "


def server():
    s = accepted()
    while byte := s.recv(1):
        s.send(byte)


def client(host):
    signal.signal(signal.SIGUSR1, signal.default_int_handler)
    s, (empty, _) = connected(host), os.pipe()
    while True:
        warm(s, True, 200)
        try:
            print("reading")
            os.read(empty, 1)
        except KeyboardInterrupt:
            print("interrupted")
        wait_to_be_told()


def case():
    expect(start(0, server), "listening")
    sleeper = start(1, client, address(0))
    vm = ["vm1", "--state-dir", f"/run/nearwire/labs/{LAB}/hosts/host0"]
    status, call = os.open(f"/proc/{sleeper.pid}/status", os.O_RDONLY), ctypes.CDLL(None).syscall
    for turn in range(1, 21):
        expect(sleeper, "reading")
        until(lambda: Path(f"/proc/{sleeper.pid}/syscall").read_text().startswith(READ), 20, "the read")
        departure = spawn(NEARWIRE, "vm", "depart", *vm)
        while departure.poll() is None and (CONTROL or b"SigPnd:\t00000001" not in os.pread(status, 4096, 0)):
            pass
        call(TGKILL, sleeper.pid, sleeper.pid, signal.SIGUSR1.value)
        if (came := hear(sleeper)) != "interrupted":
            print(f"expected: interrupted\ncame:     {came}, in departure {turn}")
            return True
        departure.wait()
        nw("vm", "arrive", *vm)
        time.sleep(0.1)
        tell(sleeper)
    return False


run(case)
