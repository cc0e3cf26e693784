#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a change of the installation does to agents and programs, which needs no ring.
"""`make uninstall` runs under a busy inetd-style server. A program that is being started just then has been given
LD_PRELOAD, and finds no library. Its client gets "ERROR: ld.so: object ..." in front of its answer, with no error.
The files are put back and removed up to 12 times.

Control: the clients pause for each removal.
"""

import time
from pathlib import Path

import harness
from rig.namespaces import CONTROL, NEARWIRE, install, main, sh, until

UNINSTALL = Path(harness.__file__).resolve().parents[2] / "packaging/uninstall"
INETD = """
import socket, subprocess, threading
def serve(peer):
    with peer:
        subprocess.run(["env", "env", "cat"], stdin=peer, stdout=peer, stderr=peer)
listener = socket.create_server(("", 7000))
print("listening", flush=True)
while True:
    threading.Thread(target=serve, args=(listener.accept()[0],)).start()
"""
# One line of input pauses the calls, and the next resumes them.
CALLS = """
import os, socket, sys, threading, time
def call(turn, server):
    while not time.sleep(0.001):
        with turn, socket.create_connection((server, 7000)) as peer:
            peer.sendall(b"hello")
            peer.shutdown(socket.SHUT_WR)
            os.write(1, b"answer %a\\n" % peer.makefile("rb").read())
threading.excepthook = lambda failure: os.write(1, b"answer failed: %a\\n" % failure.exc_value)
turns = [threading.Lock() for _ in range(8)]
for turn, server in zip(turns, sys.argv[1:]):
    threading.Thread(target=call, args=(turn, server)).start()
while True:
    input(), [turn.acquire() for turn in turns], os.write(1, b"paused\\n")
    input(), [turn.release() for turn in turns]
"""


def case(rig):
    command = install(NEARWIRE, rig.folder / "usr")
    manifest = rig.folder / "manifest"
    manifest.write_text("".join(f"{path}\n" for path in (rig.folder / "usr").rglob("*") if path.is_file()))
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    db.python(command, INETD).said("listening", 10, "the server")
    # Each call leaves a port in TIME-WAIT for 60 s, and there are 28,232 for each of the server's addresses.
    servers = [f"10.77.0.{20 + index}" for index in range(8)]
    for server in servers:
        db.ip("address", "add", f"{server}/24", "dev", "eth0")
    client = web.python(None, CALLS, *servers)
    client.said("answer", 10, "the client")

    def wrong():
        return [line for line in client.lines if line.startswith("answer") and line != "answer b'hello'"]

    end, removals = time.monotonic() + 45, 0
    while removals < 12 and time.monotonic() < end and not wrong():
        calls = len(client.lines)
        until(lambda: len(client.lines) > calls + 20, 20, "more calls")
        if CONTROL:
            client.tell()
            until(lambda: client.lines.count("paused") > removals, 10, "the pause")
        sh(UNINSTALL, manifest, timeout=300)  # It reads the maps of every process on the machine.
        removals += 1
        CONTROL and client.tell()
        time.sleep(0.1)
        install(NEARWIRE, rig.folder / "usr")
    print("expected: answer b'hello' each time")
    print(f"came:     {wrong()[:1] or 'that'}, in {len(client.lines)} calls and {removals} removals")
    return not wrong()


main(case)
