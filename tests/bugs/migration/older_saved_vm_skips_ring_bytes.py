#!/usr/bin/python3
# Status: fixed
# Cores: 2
# Seconds: 1200
"""A VM under QEMU is saved, restored, talks on rings, and is saved again. The older file is then restored.
On plain TCP the connection delivers nothing more, and it must not go on with a gap or a repeat.

`control` restores the newer file. `plain` restores the older one, with the programs outside Nearwire.
"""
import sys
import tempfile
import time
from pathlib import Path

import harness
from harness import PYTHON, wait_until

sys.path.append(str(Path(harness.__file__).parents[1] / "vms"))
from machines import EAGER, Rig  # noqa: E402

CONTROL, PLAIN = "control" in sys.argv, "plain" in sys.argv
# Both ends send numbered lines unless /tmp/hush exists, and check the other's. A second connection never pauses.
END = """import os, select, socket, sys, time
os.chdir("/tmp")
def note(key, text): os.symlink(str(text), "new"); os.replace("new", key)
if len(sys.argv) < 2:
    doors = [socket.create_server(("", port)) for port in (7001, 7000)][::-1]
    data, beat = [door.accept()[0] for door in doors]
else: data, beat = [socket.create_connection((sys.argv[1].encode(), port)) for port in (7000, 7001)]
events = select.epoll(); sent = read = 0; rest = b""
for c in data, beat: c.setblocking(False); events.register(c, select.EPOLLIN)
while not time.sleep(.05):
    try: beat.send(b".")
    except OSError: pass
    if not os.path.exists("hush"): data.send(b"%d\\n" % sent); sent += 1
    note("sent", sent)
    for number, _ in events.poll(0):
        if number == beat.fileno():
            try: beat.recv(9999)
            except OSError: events.unregister(beat)
            continue
        *lines, rest = (rest + data.recv(9999)).split(b"\\n")
        for line in lines:
            if line != b"%d" % read and not os.path.islink("gap"): note("gap", f"{line} in place of {read}")
            read += 1; note("read", read)"""

with tempfile.TemporaryDirectory() as name, Rig(folder := Path(name), [PYTHON]) as rig:
    host = rig.add_host()
    a, b = vms = rig.boot(host, 2)

    def sh(vm, line):
        return vm.start("sh", "-c", line, plain=True).wait().strip()

    def noted(vm, key):
        return sh(vm, f"readlink /tmp/{key}")

    how = {"plain": True} if PLAIN else {"env": EAGER}
    programs = a.serve(7000, PYTHON, "-c", END, **how), b.start(PYTHON, "-c", END, a.address, **how)

    def talk(seconds):
        for vm in vms:
            sh(vm, "rm -f /tmp/hush")
        time.sleep(seconds)
        for vm in vms:
            sh(vm, "touch /tmp/hush")
        time.sleep(2)
        print({vm.name: [noted(vm, k) for k in ("sent", "read", "gap")] for vm in vms}, "ring bytes", host.status()["totals"]["shm_bytes"], flush=True)

    def await_rings():
        before = host.status()["totals"]["shm_bytes"]
        PLAIN or wait_until(lambda: host.status()["totals"]["shm_bytes"] > before + 60, "rings", 120)
        time.sleep(5)

    def save(file):
        a.qemu.qmp("migrate-set-parameters", **{"max-bandwidth": 1 << 30})
        host.run("vm", "save", a.name, folder / file)

    def restore(file):
        target, there = a.next_qemu()
        host.run("vm", "restore", a.name, folder / file, *there)
        a.settle_in(host, target)

    await_rings(), talk(2)
    save("older"), restore("older")
    await_rings(), talk(4)
    save("newer"), restore("newer" if CONTROL else "older")
    time.sleep(5), talk(8)
    gaps = {vm.name: noted(vm, "gap") for vm in vms}
print(f"expected: no gap\ncame:     {gaps}")
sys.exit(11 if any(gaps.values()) else 0)
