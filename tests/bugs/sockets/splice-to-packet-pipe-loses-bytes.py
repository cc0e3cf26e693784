#!/usr/bin/python3
# Status: fixed
"""Bytes that are spliced from a ring into a pipe with O_DIRECT are dropped by short reads, with no error.

Control: a pipe without O_DIRECT.
"""

import os
import time

from rig.ends import meet, run


def server(s, trigger):
    out, into = os.pipe2(os.O_DIRECT if trigger else 0)
    meet()
    time.sleep(0.1)
    spliced, got = os.splice(s.fileno(), into, 1000), 0
    os.close(into)
    while piece := os.read(out, 100):
        got += len(piece)
    return f"spliced {spliced} bytes, read {got}"


def client(s, trigger):
    s.sendall(bytes(1000))
    meet()


def is_right(said):
    return said == "spliced 1000 bytes, read 1000"


run(is_right)
