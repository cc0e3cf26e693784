#!/usr/bin/python3
# Status: fixed
# Ringless: It checks that programs start, and their connections are too short for rings.
"""The documented upgrade from source, `make install`, is run while a server under Nearwire goes on starting
a program for each connection. Programs that start at that moment die of SIGBUS or SIGSEGV, and their
connections end with no answer.

It installs the build only into a temporary folder. Control: the same installation goes to another folder,
and the files are renamed into place, as dpkg does.
"""

import collections
import os
import time
from pathlib import Path

from harness import sole_use_of
from rig.namespaces import CONTROL, NEARWIRE, NotSetUp, install, main, sh


SERVER = """
import socket, subprocess, threading
def serve(peer):
    with peer:
        code = subprocess.run(["cat"], stdin=peer, stdout=peer, stderr=subprocess.DEVNULL).returncode
    if code:
        print("child ended with", code, flush=True)
listener = socket.create_server(("", 7000))
print("listening", flush=True)
while True:
    threading.Thread(target=serve, args=(listener.accept()[0],)).start()
"""
# Each connection has three messages echoed, in 60 ms.
CLIENT = """
import os, socket, sys, threading, time
def call():
    while True:
        try:
            with socket.create_connection((sys.argv[1], 7000), 10) as peer:
                for _ in range(3):
                    peer.sendall(b"hello")
                    if peer.recv(5) != b"hello":
                        raise OSError("no answer")
                    time.sleep(0.02)
            os.write(1, b"fine\\n")
        except OSError as error:
            os.write(1, f"failed: {error}\\n".encode())
for _ in range(12):
    threading.Thread(target=call).start()
"""


def case(rig):
    build = Path(os.environ.get("BUILD") or Path(NEARWIRE).resolve().parents[1])
    if not (build / "cmake_install.cmake").exists():
        raise NotSetUp("set BUILD to a build folder")

    def make_install(prefix):
        sh("cmake", "--install", build, "--prefix", prefix, "--strip", timeout=60)
        return prefix / "bin/nearwire"

    command = make_install(rig.folder / "usr")
    host = rig.host(command=command).start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    server = db.python(command, SERVER)
    server.said("listening", 10, "the server")
    client = web.python(None, CLIENT, db.address)
    client.said("fine", 10, "the client")

    for _ in range(5):
        os.utime(rig.folder / "usr/lib/nearwire/libnearwire.so", (0, 0))  # as if it were an earlier release's
        install(make_install(rig.folder / "staged"), rig.folder / "usr") if CONTROL else make_install(
            rig.folder / "usr"
        )
        host.ask("agent", "reload")
        time.sleep(0.5)
    calls, children = collections.Counter(client.lines), collections.Counter(server.lines[1:])
    print("expected: through 5 installations every connection is fine, and no child dies")
    print(f"came:     {dict(calls)}; {dict(children)}")
    return set(calls) == {"fine"} and not children


with sole_use_of("install_manifest"):
    main(case)
