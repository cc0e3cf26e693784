#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""CRIU restores a server that has unread ring bytes on four connections, and each socket gets a new cookie. A command
that the server starts by vfork skips those bytes, and reads a clean end of file. A second descriptor that the
server passes to itself must get them too. The first dump comes just as the server enters vfork, and the second while it waits.

`nearwire ss` also calls a restored connection half closed.

Control: the server departs and arrives, with no dump.
"""

import os
import signal
import subprocess

import tracing
from rig.two_vms import CONTROL, PYTHON, A, Host, verdict, within

SERVER = """import os, socket, subprocess, sys, time
os.chdir(sys.argv[1])
def say(name, text="."): os.symlink(text or "nothing", name)
def cat(c): return subprocess.run(["cat"], stdin=c, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL).stdout.decode()
def pass_to_self(c):
    ends = socket.socketpair(); socket.send_fds(ends[0], [b"."], [c.fileno()])
    return socket.socket(fileno=socket.recv_fds(ends[1], 1, 1)[1][0])
s = socket.create_server(("", 7000)); say("up")
*all, bell = sorted((s.accept()[0] for _ in range(5)), key=lambda c: c.recv(1))  # a handshake can overtake another
for _ in range(300): [c.send(c.recv(1)) for c in (*all, bell)]
subprocess.run("true"); bell.recv(1); say("ready")
while not os.path.exists("go"): time.sleep(.05)
say("a command that was being started", cat(all[0]))
say("a command after it", cat(all[1]))
bell.recv(1); s.close()
say("a passed copy", pass_to_self(all[2]).makefile().read())
say("a command after a second restore", cat(all[3]))
[c.close() for c in all]
while bell.send(bell.recv(1)): pass"""
CLIENT = """import socket, sys, time
*all, bell = [socket.create_connection((sys.argv[1], 7000)) for _ in range(5)]
for number, c in enumerate((*all, bell)): c.send(b"%d" % number)
for _ in range(300): [(c.send(b"x"), c.recv(1)) for c in (*all, bell)]; time.sleep(.005)
for c in all: c.send(b"before ")
open(sys.argv[2] + "/sent", "w"); input(); bell.send(b".")
for c in all: c.send(b"after"); c.shutdown(socket.SHUT_WR)
input(); bell.send(b".")
while bell.send(b"x"): bell.recv(1); time.sleep(.02)"""
READERS = ["a command that was being started", "a command after it", "a passed copy", "a command after a second restore"]
VFORK = 58


def heard(name):
    assert within(120, (folder / name).is_symlink), f"the server did not get to {name!r}"
    return os.readlink(folder / name)


def dump_and_restore():
    if CONTROL:
        return
    images = folder / f"images{len(list(folder.glob('images*')))}"
    images.mkdir()
    options = f"--tcp-established --file-locks --network-lock nftables -D {images} -o log"
    for verb in f"dump -t {server.pid}", "restore -d":
        host.inside("a", f"criu {verb} {options} || (grep Error {images}/log >&2; false)")
        server.wait()
        within(30, lambda: verb[0] == "r" or not os.path.exists(f"/proc/{server.pid}"))


host = Host()
folder = host.folder
nothing = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.DEVNULL)
server = host.start("a", *PYTHON, SERVER, folder, start_new_session=True, cwd="/", **nothing)
heard("up")
client = host.start("b", *PYTHON, CLIENT, A, folder)
assert within(120, (folder / "sent").exists)
queues = host.inside("a", "ss -Htn state established").splitlines()
assert [row.split()[0] for row in queues] == ["0"] * 5, f"the bytes are not in rings: {queues}"
host.nearwire("vm depart a")
print(file=client.stdin)
heard("ready")

# The kernel gives up a vfork that finds a signal pending, and makes it again afterwards.
tracing.seize(server.pid)
(folder / "go").touch()
tracing.run_to_call(server.pid, lambda number, *_: number == VFORK)
os.kill(server.pid, signal.SIGSTOP)
tracing.let_go(server.pid)
dump_and_restore()
os.kill(server.pid, signal.SIGCONT)
heard(READERS[1])
dump_and_restore()
print(file=client.stdin)
came = {reader: heard(reader) for reader in READERS}
print(f"expected: 'before after' for each\ncame:     {came}")

host.nearwire("vm arrive a")
is_explained = within(30, lambda: (" shm" if CONTROL else "could not confirm") in host.nearwire("ss a"))
print(host.nearwire("ss a"))
os.kill(server.pid, signal.SIGKILL)
verdict(is_explained and set(came.values()) == {"before after"})
