"""run_suite.py RING_COUNTS_LIBRARY MODULE REPORT: runs a module of CPython's tests, and writes each outcome.

It also counts TCP connections' sockets as they are closed, and those of them that had used rings.
"""

import ctypes
import gc
import json
import socket
import sys
import unittest
from pathlib import Path
from test import support

LEFT_OUT = [
    # Unlike the other families, VSOCK is not confined by a network namespace.
    "VSOCK",
    # It expects EBADF from a number that its server thread may have reused, so it can fail on plain TCP.
    "SimpleBackgroundTests.test_makefile_close",
]

counts = {"sockets": 0, "sockets_on_rings": 0}


def count_sockets(library):
    has_used_rings = ctypes.CDLL(library).has_used_rings
    has_used_rings.restype = ctypes.c_bool
    real_close = socket.socket._real_close

    def counting_close(self):
        if is_connection(self):
            counts["sockets"] += 1
            counts["sockets_on_rings"] += has_used_rings(socket.SocketType.fileno(self))
        real_close(self)

    socket.socket._real_close = counting_close


def is_connection(candidate):
    """Whether it is a TCP socket that has ever received a packet from a peer."""
    try:
        info = socket.SocketType.getsockopt(candidate, socket.IPPROTO_TCP, socket.TCP_INFO, 144)
    except OSError:
        return False
    listening, segments_in = info[0] == 10, info[140:144]
    return not listening and any(segments_in)


def each_test(suite):
    for member in suite:
        yield from each_test(member) if isinstance(member, unittest.TestSuite) else [member]


def main(library, module, report):
    support.use_resources = []  # no network beyond the VM's own loopback
    count_sockets(library)
    tests = each_test(unittest.defaultTestLoader.loadTestsFromName(module))
    suite = unittest.TestSuite(test for test in tests if not any(name in test.id() for name in LEFT_OUT))
    outcomes = {test.id(): "passed" for test in suite}
    gc.freeze()  # the tests collect garbage thousands of times
    result = unittest.TextTestRunner(verbosity=2).run(suite)
    for outcome, entries in [("skipped", result.skipped), ("failed", result.failures + result.errors)]:
        outcomes |= {test.id(): outcome for test, _ in entries}
    Path(report).write_text(json.dumps({"outcomes": outcomes} | counts))


if __name__ == "__main__":
    main(*sys.argv[1:])
