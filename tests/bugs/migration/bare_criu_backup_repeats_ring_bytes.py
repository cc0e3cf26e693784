#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""CRIU alone makes a backup of a VM, which goes on using its rings. The VM is dumped again, and the backup is what
gets restored. Neither stream may then have a gap or a repeat.

`control` restores the last dump. With `older`, the first dump ends the VM too, and is restored twice.
"""

import json
import os
import signal
import subprocess
import sys

from rig.two_vms import CONTROL, PYTHON, A, Host, verdict, within

# Both ends send numbered lines, and check the other's. A second connection never pauses, and so brings the first
# back to rings with no byte on TCP.
END = """import os, select, socket, sys, time
name, address = sys.argv[2:]; os.chdir(sys.argv[1])
def note(key, text): os.symlink(str(text), name + ".new"); os.replace(name + ".new", f"{name}.{key}")
if name == "a":
    doors = [socket.create_server(("", port)) for port in (7000, 7001)]; note("up", 1)
    data, beat = [door.accept()[0] for door in doors]
else: data, beat = [socket.create_connection((address, port)) for port in (7000, 7001)]
events = select.epoll(); sent = read = 0; rest = b""
for c in data, beat: c.setblocking(False); events.register(c, select.EPOLLIN)
while not time.sleep(.05):
    beat.send(b".")
    if os.path.exists("hush"): note("sent", sent)
    else: data.send(b"%d\\n" % sent); sent += 1
    for number, _ in events.poll(0):
        if number == beat.fileno(): beat.recv(9999); continue
        *lines, rest = (rest + data.recv(9999)).split(b"\\n")
        for line in lines:
            if line != b"%d" % read and not os.path.islink(name + ".gap"): note("gap", f"{line} in place of {read}")
            read += 1; note("read", read)"""


def noted(name):
    return os.readlink(folder / name) if (folder / name).is_symlink() else None


def await_(what, condition):
    assert within(120, condition), f"waited in vain for {what}:\n{host.nearwire('ss')}"


def ring_bytes():
    rows = json.loads(host.nearwire("ss --json a"))
    rows = [row for row in rows if row["local"].endswith(":7000") and row["path"] == "shm"]
    return [row[way] for row in rows for way in ("shm_sent", "shm_received")]


def talk_on_rings():
    await_("a slot", ring_bytes)
    before = ring_bytes()
    (folder / "hush").unlink(missing_ok=True)
    await_("bytes on both rings", lambda: [now > then + 60 for now, then in zip(ring_bytes(), before)] == [True] * 2)
    (folder / "hush").touch()
    await_("a pause", lambda: (noted("a.sent"), noted("b.sent")) == (noted("b.read"), noted("a.read")))


def criu(verb, images):
    options = f"--tcp-established --file-locks --network-lock nftables -D {images} -o log"
    host.inside("a", f"criu {verb} {options} || (grep Error {images}/log >&2; false)")


def dump(images, leave_running=False):
    host.nearwire(f"vm depart a --images {images}")
    criu(f"dump -t {moved.pid}" + " --leave-running" * leave_running, images)
    if not leave_running:
        moved.wait()
        await_("the process to end", lambda: not os.path.exists(f"/proc/{moved.pid}"))


def restore(images):
    criu("restore -d", images)
    host.nearwire(f"vm arrive a --netns /run/netns/{host.ns['a']} --images {images}")


host = Host()
folder = host.folder
nothing = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.DEVNULL)
moved = host.start("a", *PYTHON, END, folder, "a", A, start_new_session=True, cwd="/", **nothing)
await_("the listener", lambda: noted("a.up"))
host.start("b", *PYTHON, END, folder, "b", A)
talk_on_rings()
dump(folder / "backup", leave_running="older" not in sys.argv)
restore(folder / "backup") if "older" in sys.argv else host.nearwire("vm arrive a")
talk_on_rings()
dump(folder / "last")
restore(folder / ("last" if CONTROL else "backup"))
talk_on_rings() if CONTROL else (folder / "hush").unlink()
within(8, lambda: noted("a.gap") and noted("b.gap"))
gaps = {name: noted(f"{name}.gap") for name in "ab"}
print(f"expected: no gap\ncame:     {gaps}")
if os.path.exists(f"/proc/{moved.pid}"):
    os.kill(moved.pid, signal.SIGKILL)
verdict(not any(gaps.values()))
