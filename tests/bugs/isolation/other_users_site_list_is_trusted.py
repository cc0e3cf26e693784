#!/usr/bin/python3
# Status: fixed
"""A site list that another user wrote is trusted, and decides how a program's code is patched.

site_lists.hpp says that a list "is trusted only if root or the user wrote it". Here uid 61002 makes the
folder /tmp/nearwire-sites-61001 first, and puts in it a link to its own /proc/PID/cmdline, which the kernel
shows as root's once the process is not dumpable. The harmless list in it names no sites at all. Programs of
uid 61001 use it, so their libc is not redirected and they never reach rings. (By the code, a list can name
any offsets to overwrite, and root's programs read /tmp/nearwire-sites-0 in the same way.) It needs a file
for which root has saved no list. /tmp and the cache are private here.

Control: the same folder and bytes, in an ordinary file of uid 61002.
"""

import glob
import json
import os
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
import time

from rig import roles
from rig.own_host import CONTROL, NW, add_vm, hear, on_a_host_of_its_own, run, start, start_agent, status


VICTIM, OTHER = 61001, 61002
FOLDER = f"/tmp/nearwire-sites-{VICTIM}"


def as_user(uid):
    return ["setpriv", f"--reuid={uid}", f"--regid={uid}", "--clear-groups"]


def fnv(data):
    value = 0xCBF29CE484222325
    for byte in data:
        value = (value ^ byte) * 0x100000001B3 % 2**64
    return value


def other_user(is_control):
    """It learns the name and identity of libc's list from the one that its own run has saved."""
    socket.socket()
    os.mkdir(FOLDER)
    shutil.copy("/usr/bin/yes", "/tmp/holder"), os.chmod("/tmp/holder", 0o111)
    holders = []
    for name in os.listdir(own := f"/tmp/nearwire-sites-{OTHER}"):
        identity, _, offset, size, count, is_go = struct.unpack_from(
            "QQIIII", open(f"{own}/{name}", "rb").read()
        )
        empty = struct.pack(
            "QQIIII", identity, fnv(struct.pack("QQQ", offset, size, is_go)), offset, size, 0, is_go
        )
        if is_control:
            open(f"{FOLDER}/{name}", "wb").write(empty)
        elif count > 0:
            holders.append(
                subprocess.Popen(
                    empty[:-1].split(b"\0"), executable="/tmp/holder", stdout=subprocess.PIPE, env={}
                )
            )
            os.symlink(f"/proc/{holders[-1].pid}/cmdline", f"{FOLDER}/{name}")
    print(len(os.listdir(FOLDER)))
    sys.stdin.read()


def server():
    listener = socket.create_server(("", 7000))
    print("listening")
    s = listener.accept()[0]
    while piece := s.recv(1):
        s.send(piece)


def client():
    s = socket.create_connection(("10.88.0.10", 7000))
    for _ in range(300):
        s.send(b"x"), s.recv(1), time.sleep(0.001)
    print("done")
    input()


def main():
    # A private /tmp and cache. Whatever is needed from the old /tmp is mounted in the new one.
    prefix = os.path.dirname(os.path.dirname(os.path.realpath(NW)))
    roles.SCRIPT = os.path.join(
        shutil.copytree(os.path.dirname(__file__), "/run/case"), os.path.basename(__file__)
    )
    os.environ["NEARWIRE_STATE_DIR"] = "/run/agent"
    os.chdir("/")
    run("mount", "-t", "tmpfs", "none", "/var/cache")
    run("mount", "--rbind", prefix, tempfile.mkdtemp(dir="/run", prefix="prefix"))
    run("mount", "-t", "tmpfs", "none", "/tmp")
    try:
        if prefix.startswith("/tmp/"):
            os.makedirs(prefix)
            run("mount", "--rbind", *glob.glob("/run/prefix*"), prefix)
        start_agent()
        add_vm("db", "10.88.0.10/16"), add_vm("app", "10.88.0.11/16")
        assert int(hear(start("app", other_user, CONTROL, prefix=as_user(OTHER)))) > 0
        assert hear(start("db", server, prefix=as_user(OTHER))) == "listening"
        assert hear(start("app", client, prefix=as_user(VICTIM))) == "done"
        on_rings = status()["totals"]["shm_connections"]
        print("expected: uid 61001 ignores what uid 61002 wrote, so its connection is on rings")
        print(
            f"came: {on_rings} on rings;",
            [each["reason"] for each in json.loads(run(NW, "ss", "--json", "app").stdout)],
        )
        return int(on_rings != 1)
    finally:
        run("umount", "--lazy", "/tmp")


on_a_host_of_its_own(main)
