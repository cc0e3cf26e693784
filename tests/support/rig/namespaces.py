"""Hosts, agents and VMs made of network namespaces."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from rig.agent import Agent
from rig.commands import NEARWIRE, run, until
from rig.evidence import show
from rig.verdict import CONTROL, NOT_SET_UP, NotSetUp, judge, need

OLD = os.environ.get("OLD", "")
LAB = os.environ.get("NEARWIRE_LAB", "rig")
PYTHON = "/usr/bin/python3" if os.path.exists("/usr/bin/python3") else sys.executable
CLEAN = {name: value for name, value in os.environ.items() if not name.startswith("NEARWIRE")}

ECHO = """
import socket, sys, threading
def serve(peer):
    try:
        while data := peer.recv(65536):
            peer.sendall(data)
    except OSError as error:
        print("error", error, flush=True)
listener = socket.create_server(("", 7000))
print("listening", flush=True)
while True:
    threading.Thread(target=serve, args=(listener.accept()[0],), daemon=True).start()
"""
# Has checked blocks echoed for ever. On SIGUSR1 it prints how many.
ASK = """
import os, signal, socket, sys, time
count = 0
signal.signal(signal.SIGUSR1, lambda *_: os.write(1, b"count %d\\n" % count))
peer = socket.create_connection((sys.argv[1], 7000))
print("connected", flush=True)
try:
    while True:
        block = os.urandom(2000)
        peer.sendall(block)
        answer = b""
        while len(answer) < len(block) and (more := peer.recv(len(block) - len(answer))):
            answer += more
        if answer != block:
            sys.exit(print("error", "wrong bytes" if len(answer) == len(block) else "end of file", flush=True))
        count += 1
        time.sleep(0.002)
except OSError as error:
    print("error", error, flush=True)
"""
# Echoes bytes until a dot, and leaves what follows it unread. After a line of input it runs its arguments with
# the socket as their input.
HOLD = """
import os, socket, sys
listener = socket.create_server(("", 7001))
print("listening", flush=True)
peer = listener.accept()[0]
while (byte := peer.recv(1)) != b".":
    peer.send(byte)
print("holding", flush=True)
input()
os.dup2(peer.fileno(), 0)
os.execvp(sys.argv[1], sys.argv[1:])
"""
# Has bytes echoed until a line of input comes, and then sends a dot and "first;". After one more line it sends
# "second;" and the end of the stream.
FEED = """
import select, socket, sys
peer = socket.create_connection((sys.argv[1], 7001))
while not select.select([sys.stdin], [], [], 0.001)[0]:
    peer.send(b"x")
    peer.recv(1)
input()
peer.send(b".first;")
input()
try:
    peer.send(b"second;")
    peer.shutdown(socket.SHUT_WR)
    print("ended", peer.recv(1), flush=True)
except OSError as error:
    print("ended", error, flush=True)
"""
# Has a word echoed, and another after a line of input.
QUIET = """
import socket, sys
peer = socket.create_connection((sys.argv[1], 7000))
peer.send(b"hello"), peer.recv(5)
print("connected", flush=True)
input()
try:
    peer.send(b"hello")
    print("result", peer.recv(5))
except OSError as error:
    print("result", error)
"""
SINK = """
import socket
listener = socket.create_server(("", 7002))
print("listening", flush=True)
peer = listener.accept()[0]
while peer.recv(1 << 16): pass
"""
SEND = """
import socket, sys
peer = socket.create_connection((sys.argv[1], 7002))
peer.sendall(bytes(50_000_000))
print("sent", flush=True)
input()
"""


def sh(*words, check=True, timeout=30, **options):
    """Like `run`, without Nearwire's variables. A command that does not end gives the status 124."""
    try:
        return run(*words, check=check, timeout=timeout, env=CLEAN, **options)
    except subprocess.TimeoutExpired:
        need(not check, f"{words} did not end in {timeout} s")
        return subprocess.CompletedProcess(words, 124, "", f"no end after {timeout} s")


def back_up(*words):
    """Runs a command that copies a running agent's folder. It fails if it meets the renaming of a draft."""
    until(lambda: sh(*words, check=False).returncode == 0, 5, "a whole backup")


def install(command, prefix):
    """Puts the release that `command` belongs to under `prefix`. Each file is replaced, as a package does it."""
    source = Path(command).resolve().parents[1]
    for part in (
        "bin/nearwire",
        "lib/nearwire/nearwire",
        "lib/nearwire/libnearwire.so",
        "lib/nearwire/nearwire-loader",
    ):
        target = Path(prefix) / part
        target.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy2(source / part, f"{target}.new")
        os.rename(f"{target}.new", target)
    return Path(prefix) / "bin/nearwire"


class Program:
    def __init__(self, words):
        pipe = subprocess.PIPE
        self.process = subprocess.Popen(
            [str(word) for word in words],
            stdin=pipe,
            stdout=pipe,
            stderr=subprocess.STDOUT,
            env=CLEAN,
            start_new_session=True,
        )
        self.pid = self.process.pid
        self.lines = []
        threading.Thread(target=self._read, daemon=True).start()

    def _read(self):
        for line in self.process.stdout:
            self.lines.append(line.decode(errors="replace").rstrip("\n"))

    def said(self, start, seconds=0, what=None):
        return until(
            lambda: next((line for line in self.lines if line.startswith(start)), None), seconds, what
        )

    def tell(self):
        self.process.stdin.write(b"\n")
        self.process.stdin.flush()

    def kill(self):
        if self.process.returncode is not None:
            return  # It has been reaped, so its id may be another process's by now.
        try:
            os.killpg(self.pid, signal.SIGKILL)
        except ProcessLookupError:
            pass
        self.process.wait()

    def is_talking(self):
        """For ASK: whether answers still come. Its last two lines then have two counts of them."""
        counts, end = [], time.monotonic() + 10
        while len(set(counts)) < 2 and time.monotonic() < end:
            if self.process.poll() is not None:
                return False
            before = len(self.lines)
            os.kill(self.pid, signal.SIGUSR1)
            if not until(lambda: len(self.lines) > before, 10):
                return False
            counts.append(self.lines[-1])
            time.sleep(0.3)
        return len(set(counts)) == 2 and not self.said("error")


class Host(Agent):
    launcher = []  # words before the agent's command

    def __init__(self, rig, name, address, command):
        self.rig, self.name, self.address, self.command = rig, name, address, command
        self.netns = rig.plug(name, address)
        self.state = rig.folder / name / "state"
        self.config = rig.folder / name / "agent.toml"
        self.key = rig.folder / name / "fleet.key"
        self.config.parent.mkdir()
        self.config.write_text("")
        self.key.write_bytes(b"k" * 32)
        self.key.chmod(0o600)

    def join(self, *others, more=""):
        peers = json.dumps([f"{other.address}:7946" for other in others])
        self.config.write_text(
            f'[fleet]\nlisten = "{self.address}:7946"\npeers = {peers}\n' f'key_file = "{self.key}"\n{more}'
        )

    def keep_state_on_disk(self, size):
        """Returns the new file system's folder."""
        disk = self.state.parent / "disk"
        disk.mkdir()
        sh("mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", disk)
        self.rig.mounts.append(disk)
        self.state = disk / "state"
        return disk

    def start(self):
        self.launch()
        until(lambda: self.ask("status", check=False).returncode == 0, 60, f"the agent of {self.name}")
        return self

    def start_unasked(self):
        """A `status` would make it look at its VMs."""
        self.launch()
        until(lambda: self.events("agent_ready"), 60, f"the agent of {self.name}")

    def launch(self):
        self.agent = self.rig.start(
            *self.launcher,
            "nsenter",
            f"--net={self.netns}",
            self.command,
            "agent",
            "--name",
            self.name,
            "--state-dir",
            self.state,
            "--config",
            self.config,
        )

    def stop(self, number=signal.SIGTERM):
        os.kill(self.agent.pid, number)
        self.agent.process.wait(15)

    def ask(self, *words, **options):
        return sh(self.command, *words, "--state-dir", self.state, **options)

    def ring_bytes_in(self, seconds):
        before = self.ring_bytes()
        time.sleep(seconds)
        return self.ring_bytes() - before

    def wait_for_rings(self):
        until(lambda: self.ring_bytes_in(0.15) > 0, 60, "bytes on rings")

    def has_counted_bulk(self):
        self.status(), time.sleep(2)
        totals = self.status()["totals"]
        counted = totals["remote_tcp_bytes"] + totals["unseen_tcp_bytes"]
        print(f"expected: about 50000000 bytes as REMOTE or UNSEEN\ncame:     {counted}")
        return counted > 45_000_000

    def events(self, *names):
        return [line for line in self.agent.lines if any(f'"{name}"' in line for name in names)]


class Vm:
    def __init__(self, rig, name, address):
        self.rig, self.name, self.address = rig, name, address
        self.netns = rig.plug(name, address)

    def ip(self, *words):
        sh("nsenter", f"--net={self.netns}", "ip", *words)

    def packets(self):
        """How many it has received."""
        table = sh("nsenter", f"--net={self.netns}", "cat", "/proc/self/net/dev").stdout
        return next(int(line.split()[2]) for line in table.splitlines() if "eth0" in line)

    def add(self, host, *more):
        return host.ask("vm", "add", self.name, "--netns", self.netns, *more).stdout.strip()

    def python(self, command, *words):
        """Under Nearwire, unless `command` is None."""
        run = [command, "run", "--"] if command else []
        return self.rig.start("nsenter", f"--net={self.netns}", *run, PYTHON, "-c", *words)


class Rig:
    def __init__(self):
        self.folder = Path(tempfile.mkdtemp(prefix=f"{LAB}-"))
        self.folder.chmod(0o755)
        self.programs, self.namespaces, self.mounts = [], [], []

    def netns(self, name):
        full = f"{self.folder.name}-{name}"
        sh("ip", "netns", "add", full)
        self.namespaces.append(full)
        sh("ip", "-n", full, "link", "set", "lo", "up")
        return full

    def plug(self, name, address):
        if not self.namespaces:
            self.netns("switch")
            sh("ip", "-n", self.namespaces[0], "link", "add", "br0", "up", "type", "bridge")
        switch, full, port = self.namespaces[0], self.netns(name), f"p{len(self.namespaces)}"
        sh(
            "ip",
            "-n",
            switch,
            "link",
            "add",
            port,
            "up",
            "master",
            "br0",
            "type",
            "veth",
            "peer",
            "eth0",
            "netns",
            full,
        )
        sh("ip", "-n", full, "address", "add", f"{address}/24", "dev", "eth0")
        sh("ip", "-n", full, "link", "set", "eth0", "up")
        return f"/run/netns/{full}"

    def host(self, name="host1", address="10.77.0.1", command=NEARWIRE):
        return Host(self, name, address, command)

    def vm(self, name, address):
        return Vm(self, name, address)

    def start(self, *words):
        self.programs.append(Program(words))
        return self.programs[-1]

    def anchor(self):
        """Stands for a VM's hypervisor process."""
        return self.start("sleep", "600")

    def talk(self, client, server, command=NEARWIRE):
        echo = server.python(command, ECHO)
        echo.said("listening", 60, "the server")
        ask = client.python(command, ASK, server.address)
        ask.said("connected", 60, "the client")
        return ask, echo

    def send_bulk(self, sender, sink):
        sink.python(None, SINK).said("listening", 60, "the sink")
        sender.python(None, SEND, sink.address).said("sent", 60, "the bytes")

    def leave_unread(self, host, writer, reader, command, *next_program):
        """Leaves "first;" unread in a ring. Returns the programs HOLD and FEED."""
        hold = reader.python(command, HOLD, *next_program)
        hold.said("listening", 60, "the reader")
        feed = writer.python(command, FEED, reader.address)
        until(
            lambda: any(
                each["path"] == "shm" and each["shm_sent"] > 20 and each["local"].endswith(":7001")
                for each in json.loads(host.ask("ss", "--json").stdout)
            ),
            60,
            "a connection on rings",
        )
        feed.tell()
        hold.said("holding", 60, "the unread bytes")
        return hold, feed

    def close(self):
        for program in reversed(self.programs):
            program.kill()
        for mount in self.mounts:
            sh("umount", "--lazy", mount, check=False)
        for name in self.namespaces:
            sh("ip", "netns", "delete", name, check=False)
        shutil.rmtree(self.folder, ignore_errors=True)


def cat_gets_all(hold, feed):
    """For what `leave_unread` returns, if the next program is cat."""
    time.sleep(2)
    began = time.monotonic()
    hold.tell()
    time.sleep(0.3)
    feed.tell()
    until(lambda: hold.process.poll() is not None, 15)
    time.sleep(0.2)
    print("expected: cat prints first;second; at once")
    print(f"came:     {hold.lines[2:]} after {time.monotonic() - began:.1f} s, and the writer {feed.lines}")
    return hold.lines[2:] == ["first;second;"]


def main(case):
    """`case` takes a Rig, and returns True if the product is right."""
    for number in signal.SIGTERM, signal.SIGALRM:
        signal.signal(number, lambda *_: sys.exit(NOT_SET_UP))
    signal.alarm(500)
    rig, code = Rig(), NOT_SET_UP
    try:
        code = judge(lambda: not case(rig))
    finally:
        if code or os.environ.get("VERBOSE"):
            for program in rig.programs:
                show("\n".join([f"--- {program.process.args[:4]}", *program.lines[-40:]]))
        rig.close()
    sys.exit(code)
