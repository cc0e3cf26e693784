#!/usr/bin/python3
# Status: fixed
"""Two programs that have used rings read terminals while their VM departs. One waits for `VTIME`, which starts
afresh if it is woken. The other has one of the two bytes that `VMIN` asks for, and its read comes back short.

In `control` the VM does not depart.
"""

import os
import re
import termios
import time
from pathlib import Path

from rig.commands import expect, hear, nw, until
from rig.roles import LAB, accepted, address, connected, run, start, wait_to_be_told
from rig.verdict import CONTROL

READ, LONGEST_TENTHS = "0 ", 255


def server(port):
    accepted(port).recv(1)


def client(host, port, terminal):
    with connected(host, port):
        print("reading")
        print(len(os.read(terminal, 2)))
        wait_to_be_told()


def start_reader(port, minimum, tenths, typed):
    keyboard, terminal = os.openpty()
    settings = termios.tcgetattr(terminal)
    settings[3] &= ~termios.ICANON
    settings[6][termios.VMIN], settings[6][termios.VTIME] = minimum, tenths
    termios.tcsetattr(terminal, termios.TCSANOW, settings)
    os.write(keyboard, typed)
    expect(start(0, server, port), "listening")
    reader = start(1, client, address(0), port, terminal, pass_fds=[terminal])
    expect(reader, "reading")
    until(lambda: Path(f"/proc/{reader.pid}/syscall").read_text().startswith(READ), 20, "the read")
    return reader, keyboard


def sleeps(reader):
    return re.findall(r"\nvoluntary_ctxt_switches:\s+(\d+)", Path(f"/proc/{reader.pid}/status").read_text())


def case():
    counting, keyboard = start_reader(7000, 2, 0, b"a")
    began = time.monotonic()
    timed, _ = start_reader(7001, 0, LONGEST_TENTHS, b"")
    before = sleeps(timed)
    if not CONTROL:
        nw("vm", "depart", "vm1", "--state-dir", f"/run/nearwire/labs/{LAB}/hosts/host0")
    was_woken = sleeps(timed) != before and time.monotonic() - began < LONGEST_TENTHS // 10
    os.write(keyboard, b"b")
    count = hear(counting)
    print(f"the timed read was woken early: {was_woken}. The read of 2 bytes gave {count}")
    return was_woken or count != "2"


run(case)
