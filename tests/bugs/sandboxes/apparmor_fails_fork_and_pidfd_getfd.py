#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""On Debian 12, podman's AppArmor profile refuses locks on sockets. So pidfd_getfd of any connection fails
with EBUSY, and with the agent stopped a fork on unread ring bytes fails with ENOMEM.

Parent and child must get those bytes once between them. A taker must still be refused while they are unread.
Control: the same with --security-opt apparmor=unconfined.
"""

import atexit
import os
import signal
import subprocess
import tempfile
from pathlib import Path

from rig.two_vms import CONTROL, NEARWIRE, PYTHON, line, sh, tell, verdict, within

TAKE = """
import ctypes, os, sys
taken = ctypes.CDLL(None).syscall(438, os.pidfd_open(int(sys.argv[1])), int(sys.argv[2]), 0)
print(os.read(taken, 99) if taken >= 0 else "refused")
"""
SERVER = f"""
import os, select, socket, subprocess, sys
def take(peer):
    select.select([peer], [], [])
    subprocess.run([sys.executable, "-S", "-c", {TAKE!r}, str(os.getpid()), str(peer.fileno())])
listener = socket.create_server(("", 7000)); print("listening")
take(listener.accept()[0])
peers = [listener.accept()[0] for _ in range(2)]
for peer in peers:
    while (byte := peer.recv(1)) == b"x": peer.send(byte)
print("holding"); input()
{CONTROL} or take(peers[1])
print("taken"); input()
try:
    if os.fork() == 0: print(peers[0].recv(3)); os._exit(0)
    os.wait(); print(peers[0].recv(99))
except OSError as error:
    print(error, error, sep="\\n")
"""
CLIENT = """
import socket, time
first = socket.create_connection(("10.88.0.10", 7000))
first.send(b"hello"); first.recv(1)  # or a later handshake, on another core, may be accepted before it
peers = [socket.create_connection(("10.88.0.10", 7000)) for _ in range(2)]
for peer in peers:
    for _ in range(300): peer.send(b"x"); peer.recv(1); time.sleep(0.005)
    peer.send(b".request")
time.sleep(999)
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
start(CLIENT)
came = [line(server, 120)]
assert line(server, 120) == "holding"
assert (rows := sh(f"{NEARWIRE} ss")).count(" shm ") == 4, rows
tell(server)
came.append("refused" if CONTROL else line(server, 120))
assert line(server, 120) == "taken"
agent.send_signal(signal.SIGINT), agent.wait()
tell(server)
came += [line(server, 60), line(server, 60)]
expected = ["b'hello'", "refused", "b'req'", "b'uest'"]
print(f"expected: {expected}\ncame:     {came}")
verdict(came == expected)
