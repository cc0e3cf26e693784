#!/usr/bin/python3
# Status: fixed
"""A thread is blocked in sendfile to a slow peer. Another thread closes the FILE, as a cache of open files
does at an eviction, and opens a different one. The kernel holds the file for the whole call. Nearwire sends
the rest from the other file, and reports success.

Control: the file stays open.
"""

import os
import threading
import time

from rig.ends import attempt, meet, run


SIZE = 16 << 20


def file_of(byte):
    file = os.memfd_create("file")
    os.write(file, byte * SIZE)
    return file


def client(s, trigger):
    public, secret = file_of(b"p"), file_of(b"S")
    sent = []
    sender = threading.Thread(
        target=lambda: sent.append(attempt(os.sendfile, s.fileno(), public, 0, SIZE)), daemon=True
    )
    sender.start()
    time.sleep(0.5)
    if trigger:
        os.close(public)
        assert os.dup(secret) == public
    meet()
    sender.join(5)
    s.close()
    return f"sendfile: {sent}"


def server(s, trigger):
    meet()
    got = s.makefile("rb").read()
    return f"{len(got)} bytes, {got.count(b'S')} from the other file"


def is_right(said):
    return said == f"{SIZE} bytes, 0 from the other file; sendfile: [{SIZE}]"


run(is_right)
