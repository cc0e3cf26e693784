"""What the lab's own tests share."""

import json
import os
import random
import subprocess
from pathlib import Path

from harness import NEARWIRE, PYTHON, TEST_BIN, Process

SUBJECT = TEST_BIN / "lab_subject"
LAYOUT = json.loads(subprocess.check_output([SUBJECT, "layout"]))
PAGE = 4096

ECHO_SERVER = """
import socket, socketserver
class Echo(socketserver.BaseRequestHandler):
    def handle(self):
        while data := self.request.recv(4096):
            self.request.sendall(data)
class Datagram(socketserver.BaseRequestHandler):
    def handle(self):
        self.request[1].sendto(self.request[0], self.client_address)
import threading
socketserver.TCPServer.address_family = socket.AF_INET6
threading.Thread(target=socketserver.UDPServer(("::", 7), Datagram).serve_forever, daemon=True).start()
socketserver.ThreadingTCPServer(("::", 7), Echo).serve_forever()
"""

PINGER = """
import socket, sys
address, count, patience = sys.argv[1], int(sys.argv[2]), float(sys.argv[3])
ping = socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET, socket.SOCK_DGRAM)
ping.settimeout(patience)
answers = 0
for _ in range(count):
    ping.sendto(b"x", (address, 7))
    try:
        answers += ping.recv(1) == b"x"
    except TimeoutError:
        pass
print(answers)
"""


def serve_echo(lab, vm):
    return lab.serve(vm, 7, PYTHON, "-c", ECHO_SERVER, plain=True)


def pings(lab, vm, to, count=1, patience=10, ipv6=False):
    """How many of `count` datagrams come back. None is sent twice."""
    return int(lab.run(vm, PYTHON, "-c", PINGER, lab.addr(to, ipv6), count, patience, plain=True).stdout)


def listing(lab):
    """Every VM and host, by name."""
    everything = json.loads(lab.cli("lab", "list", "--json").stdout)
    return {part["name"]: part for part in everything["vms"] + everything["hosts"]}


def is_frozen(lab, vm):
    cgroup = Path(json.loads(lab.cli("lab", "list", "--json").stdout)["cgroup"])
    return (cgroup / vm / "cgroup.freeze").read_text().strip() == "1"


def in_background(lab, *args):
    return Process([str(word) for word in (NEARWIRE, *args)], env=lab.env)


def refusal(lab, *args, **options):
    """The message of a command that must fail."""
    done = lab.cli(*args, check=False, **options)
    assert done.returncode != 0, done.stdout
    return done.stderr


class Channel:
    """A memfd laid out as a channel. Its first block is in use, and its second is free but has been used."""

    def __init__(self, sealed=True):
        self.descriptor = os.memfd_create(f"nearwire-channel:{LAYOUT['version']}:test")
        os.ftruncate(self.descriptor, LAYOUT["size"])
        self.inode = os.fstat(self.descriptor).st_ino
        self.unread = random.randbytes(LAYOUT["block"])
        os.pwrite(self.descriptor, self.unread + b"\xff" * LAYOUT["block"], LAYOUT["pool"])
        os.pwrite(self.descriptor, b"\xff" * 8, LAYOUT["free_chunks"] + 8)
        os.pwrite(self.descriptor, bytes([sealed]), LAYOUT["state"])

    def __del__(self):
        os.close(self.descriptor)


def start_subject(lab, vm, habit, *channels):
    descriptors = [channel.descriptor for channel in channels]
    subject = lab.start(vm, SUBJECT, habit, *descriptors, plain=True, pass_fds=descriptors,
                        stdin=subprocess.PIPE)
    subject.wait_for_output("ready")
    return subject


def channel_files(process):
    """Paths in /proc of the channels that a process has mapped."""
    for thread in os.listdir(f"/proc/{process.pid}/task"):
        if lines := Path(f"/proc/{thread}/maps").read_text().splitlines():
            ranges = [line.split()[0] for line in lines if "/memfd:nearwire-channel:" in line]
            return [Path(f"/proc/{thread}/map_files/{addresses}") for addresses in ranges]
    return []


def channel_inodes(process):
    return [path.stat().st_ino for path in channel_files(process)]


def unread_bytes(path):
    with open(path, "rb") as copy:
        return os.pread(copy.fileno(), LAYOUT["block"], LAYOUT["pool"])
