"""Two containers under podman, for checkpoints. The sender writes numbered lines, and the reader checks them.

It needs Debian's kernel, or else a later CRIU whose path is in $BOX_CRIU.
"""

import contextlib
import json
import os
import shutil
import tempfile
from pathlib import Path

from rig import box
from rig.box import run, until
from rig.verdict import PLAIN

PYTHON = ["/usr/bin/python3", "-S", "-c"]
NOTE = """
import os, select, socket, time
ANSWERS = False
def note(name, text):
    os.symlink(str(text), f"/shared/{name}.new"); os.replace(f"/shared/{name}.new", f"/shared/{name}")
"""
READER = """
listener = socket.create_server(("", 7000)); note("listening", 1)
expected = 0
def lines(peer, rest=b""):
    events = select.epoll(); events.register(peer, select.EPOLLIN); peer.setblocking(False)
    while events.poll():
        try: more = peer.recv(65536)
        except BlockingIOError:
            if os.path.exists("/shared/cut"): continue  # see readable_bytes_vanish_with_the_link
            raise
        if not more: return
        *whole, rest = (rest + more).split(b"\\n"); yield from whole
try:
    for line in lines(peer := listener.accept()[0]):
        if ANSWERS: peer.send(b".")
        if int(line) != expected: note("gap", f"line {int(line)} came after line {expected - 1}")
        expected = int(line) + 1; note("read", expected)
    note("reader", "end of file")
except OSError as error: note("reader", type(error).__name__)
time.sleep(9999)
"""
SENDER = """
peer = socket.create_connection(("10.88.0.10", 7000)); count = 0
try:
    while not os.path.exists("/shared/enough"):
        while os.path.exists("/shared/hush"): note("hushed", count); time.sleep(0.05)
        peer.sendall(b"%d\\n" % count); count += 1; note("sent", count); time.sleep(0.02)
        if ANSWERS: peer.recv(1)
    peer.close(); note("sender", "closed")
except OSError as error: note("sender", type(error).__name__)
time.sleep(9999)
"""
ADDRESSES = {"type": "host-local", "ranges": [[{"subnet": "10.88.0.0/16"}]]}
BRIDGE = {"type": "bridge", "bridge": "shop0", "ipam": ADDRESSES, "capabilities": {"ips": True}}
HELD_RUNC = """#!/bin/sh
case "$*" in *--image-path*) : >/run/held; while [ -e /run/held ]; do /bin/sleep 0.2; done ;; esac
exec /opt/held/runc "$@"
"""


class Pair:
    def __init__(self, host, plugins=None):
        """With a list of `plugins`, the network is one of CNI's, and has those after its bridge."""
        self.host = host
        if "BOX_CRIU" in os.environ:
            run("install", "-D", os.environ["BOX_CRIU"], "/opt/bin/criu")
            os.environ["PATH"] = "/opt/bin:" + os.environ["PATH"]
            box.PODMAN_SETTINGS += f'conmon_env_vars = ["PATH={os.environ["PATH"]}"]\n'
        Path("/etc/criu").mkdir(exist_ok=True)
        Path("/etc/criu/runc.conf").write_text("log-file /run/criu.log\n")
        host.start_agent()
        if plugins is None:
            host.use_podman()
        else:
            network = {"cniVersion": "0.4.0", "name": "podman", "plugins": [BRIDGE, *({"type": each} for each in plugins)]}
            Path("/etc/cni/net.d/podman.conflist").write_text(json.dumps(network))
            host.use_podman("cni")

    def start(self, readers_place="--ip=10.88.0.10", senders_place="--ip=10.88.0.11"):
        for name, place, program in ("reader", readers_place, READER), ("sender", senders_place, SENDER):
            words = ["-d", "--log-driver=k8s-file", "--name", name, place]
            self.host.podman_run(*words, command=[*PYTHON, NOTE + program], plain=PLAIN, timeout=200)
            until(lambda: self.noted("listening"), "the reader", 100)
        until(lambda: self.noted("read") if PLAIN else self.is_on_rings(20), "the stream", 100)
        return self

    def hush(self, on):
        """The sender writes nothing meanwhile."""
        file = self.host.shared / "hush"
        file.touch() if on else file.unlink()
        if on:
            until(lambda: self.noted("hushed") == self.noted("read"), "the sender's pause", 100)

    def crash_sender(self):
        (self.host.shared / "cut").touch()
        pid = run("podman", "inspect", "--format={{.State.Pid}}", "sender").stdout.strip()
        run("nsenter", "--net", f"--target={pid}", "ip", "link", "set", "eth0", "down")  # so that no FIN gets out
        run("podman", "rm", "--force", "--time=0", "sender")

    def finish(self, seconds=60):
        """Has the sender close, and returns the notes."""
        (self.host.shared / "enough").touch()
        until(lambda: self.noted("reader") and self.noted("sender"), "the end", seconds, fatal=False)
        return self.notes()

    def noted(self, name):
        path = self.host.shared / name
        return os.readlink(path) if path.is_symlink() else None

    def notes(self):
        return {name: self.noted(name) for name in ("sent", "read", "gap", "sender", "reader")}

    def is_on_rings(self, least_bytes=0):
        return any(row["path"] == "shm" and row["shm_sent"] >= least_bytes for row in self.host.ask("ss"))

    @contextlib.contextmanager
    def held(self, verb, *words):
        """Gives podman's process for a checkpoint or a restore, which stands still where Nearwire has called runc."""
        run("install", "-D", shutil.which("runc"), "/opt/held/runc")
        Path("/opt/held/stand-in").write_text(HELD_RUNC)
        Path("/opt/held/stand-in").chmod(0o755)
        run("mount", "--bind", "/opt/held/stand-in", shutil.which("runc"))
        command = box.Process("podman", "--runtime", box.WRAPPER, "container", verb, "--tcp-established", *words)
        until(Path("/run/held").exists, "the call of runc", 200)
        yield command
        os.unlink("/run/held")
        command.wait(300)

    def container(self, verb, *words, check=True):
        podman = ["podman", "--runtime", shutil.which("runc") if PLAIN else box.WRAPPER]
        done = run(*podman, "container", verb, "--tcp-established", *words, check=False, timeout=300)
        print(f"{verb} gave {done.returncode}: {done.stderr.strip()[:200]}")
        if done.returncode:
            print(run("grep", "-B2", "Error", "/run/criu.log", check=False).stdout)
            if check:
                raise box.NotSetUp(verb)
        return done.returncode == 0


def main(case):
    if "BOX_FOLDER" in os.environ or "BOX_CRIU" in os.environ:
        return box.main(case, 560)
    # A host's folder cannot lie on an overlay, which the emulated machine's root is.
    tempfile.tempdir = tempfile.mkdtemp()
    run("mount", "-t", "tmpfs", "box", tempfile.tempdir)
    try:
        box.main(case, 560)
    finally:
        run("umount", "--lazy", tempfile.tempdir)
