#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""On Debian 12, podman's AppArmor profile refuses locks on sockets. So pidfd_getfd of any connection fails
with EBUSY, and with the agent stopped a fork on unread ring bytes fails with ENOMEM.

Parent and child must get those bytes once between them, and a taker must get those of another connection.
Control: the same with --security-opt apparmor=unconfined.
"""

import atexit
import os
import subprocess
import tempfile
from pathlib import Path

from rig.two_vms import CONTROL, NEARWIRE, PYTHON, line, sh, tell, verdict, within

TAKE = """
import ctypes, os, sys
print("ready"); input()
taken = ctypes.CDLL(None).syscall(438, os.pidfd_open(int(sys.argv[1])), int(sys.argv[2]), 0)
print(os.read(taken, 99) if taken >= 0 else "refused")
"""
SERVER = f"""
import os, select, socket, subprocess, sys
def echo(peer):
    while peer.recv(1) == b"x": peer.send(b"x")
    input()
def take(peer, first):
    taker = subprocess.Popen([sys.executable, "-Suc", {TAKE!r}, str(os.getpid()), str(peer.fileno())], stdin=-1, stdout=-1)
    taker.stdout.readline(); first(peer)
    print(taker.communicate(b"\\n")[0].decode().strip())
listener = socket.create_server(("", 7000)); print("listening")
take(listener.accept()[0], lambda peer: select.select([peer], [], []))
take(listener.accept()[0], echo)
echo(peer := listener.accept()[0])
try:
    if os.fork() == 0: print(peer.recv(3)); os._exit(0)
    os.wait(); print(peer.recv(99))
except OSError as error:
    print(error, error, sep="\\n")
"""
# It says whether each request went to a ring, and then waits for an answer.
CLIENT = """
import select, socket, sys
def segments(peer): return peer.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 160)[152:]
def is_on_rings(peer):
    before = segments(peer); peer.send(b"x"); peer.recv(1)
    return segments(peer) == before
first = socket.create_connection(("10.88.0.10", 7000))
first.send(b"hello"); first.recv(1)  # or a later handshake, on another core, may be accepted before it
for _ in range(2):
    peer = socket.create_connection(("10.88.0.10", 7000))
    while not is_on_rings(peer): select.select([], [], [], 0.005)
    print("paired")
    while not select.select([sys.stdin], [], [], 0.005)[0]: is_on_rings(peer)
    input()
    while not is_on_rings(peer): select.select([], [], [], 0.005)
    before = segments(peer); peer.send(b".request")
    print("ring" if segments(peer) == before else "tcp")
    peer.recv(1)
"""


def start(program, *options):
    words = ["podman", "--runtime", f"{NEARWIRE}-crun", "run", "-i", "-v", "/usr:/usr:ro", *options]
    words += ["--security-opt=apparmor=unconfined"] * CONTROL + ["localhost/base", *PYTHON, program]
    return subprocess.Popen(words, text=True, bufsize=1, stdin=subprocess.PIPE, stdout=subprocess.PIPE)


os.environ.pop("NEARWIRE_LAB", None)
os.chdir(tempfile.mkdtemp())
sh(
    """mountpoint -q /sys/kernel/security || mount -t securityfs none /sys/kernel/security
mkdir image image/tmp image/usr; ln -s usr/bin usr/lib usr/lib64 image
printf '[engine]\\ncgroup_manager="cgroupfs"\\nevents_logger="file"\\n[containers]\\nlog_driver="k8s-file"\\n' >/etc/containers/containers.conf
tar -C image -c . | podman import -q - localhost/base"""
)
agent = subprocess.Popen([NEARWIRE, "agent"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
atexit.register(lambda: (sh("podman kill --all >/dev/null 2>&1", False), agent.kill()))
assert within(30, Path("/run/nearwire/agent/control.sock").exists)
server = start(SERVER, "--ip=10.88.0.10")
assert line(server, 120) == "listening"
client = start(CLIENT)
came = [line(server, 120)]
assert line(client, 120) == "paired"
tell(client)
came.append(line(client, 60))
tell(server)
came.append(line(server, 120))
assert line(client, 120) == "paired"
agent.kill(), agent.wait()
tell(client)
came.append(line(client, 60))
tell(server)
came += [line(server, 60), line(server, 60)]
expected = ["b'hello'", "ring", "b'request'", "ring", "b'req'", "b'uest'"]
print(f"expected: {expected}\ncame:     {came}")
verdict(came == expected)
