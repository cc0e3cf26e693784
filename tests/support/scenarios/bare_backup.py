"""Starts two VMs that send each other numbered lines. CRIU alone dumps and restores the program in VM a."""

import json
import os
import signal
import subprocess

from rig.two_vms import PYTHON, A, Host, verdict, within

# Both ends send numbered lines, and check the other's. A second connection never pauses, and so keeps the
# session alive. While the file `wide` exists, each line has 4,000 bytes.
END = """import os, select, socket, sys, time
name, address = sys.argv[2:]; os.chdir(sys.argv[1])
def note(key, text): os.symlink(str(text), name + ".new"); os.replace(name + ".new", f"{name}.{key}")
if name == "a":
    doors = [socket.create_server(("", port)) for port in (7000, 7001)]; note("up", 1)
    data, beat = [door.accept()[0] for door in doors]
else: data, beat = [socket.create_connection((address, port)) for port in (7000, 7001)]
events = select.epoll(); sent = read = 0; rest = unsent = b""
for c in data, beat: c.setblocking(False); events.register(c, select.EPOLLIN)
while not time.sleep(.05):
    beat.send(b".")
    if os.path.exists("hush"): note("sent", sent)
    elif not unsent: unsent = (b"%d\\n" % sent).rjust(4000 * os.path.exists("wide")); sent += 1
    if unsent and select.select([], [data], [], 0)[1]: unsent = unsent[data.send(unsent):]
    for number, _ in events.poll(0):
        if number == beat.fileno(): beat.recv(9999); continue
        *lines, rest = (rest + data.recv(9999)).split(b"\\n")
        for line in lines:
            if line.lstrip() != b"%d" % read and not os.path.islink(name + ".gap"): note("gap", f"{line.lstrip()} in place of {read}")
            read += 1; note("read", read)"""


def noted(name):
    return os.readlink(folder / name) if (folder / name).is_symlink() else None


def await_(what, condition):
    assert within(120, condition), f"waited in vain for {what}:\n{host.nearwire('ss')}"


def ring_bytes():
    rows = json.loads(host.nearwire("ss --json a"))
    rows = [row for row in rows if row["local"].endswith(":7000") and row["path"] == "shm"]
    return [row[way] for row in rows for way in ("shm_sent", "shm_received")]


def talk(wide=False):
    (folder / "wide").touch() if wide else (folder / "wide").unlink(missing_ok=True)
    (folder / "hush").unlink(missing_ok=True)


def talk_on_rings(wide=False, least=60):
    talk(wide)
    await_("a slot", ring_bytes)
    before = ring_bytes()
    await_("bytes on both rings", lambda: [now > then + least for now, then in zip(ring_bytes(), before)] == [True] * 2)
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


def conclude(seconds=8):
    within(seconds, lambda: noted("a.gap") and noted("b.gap"))
    gaps = {name: noted(f"{name}.gap") for name in "ab"}
    print(f"expected: no gap\ncame:     {gaps}")
    if os.path.exists(f"/proc/{moved.pid}"):
        os.kill(moved.pid, signal.SIGKILL)
    verdict(not any(gaps.values()))


host = Host()
folder = host.folder
nothing = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.DEVNULL)
moved = host.start("a", *PYTHON, END, folder, "a", A, start_new_session=True, cwd="/", **nothing)
await_("the listener", lambda: noted("a.up"))
host.start("b", *PYTHON, END, folder, "b", A)
