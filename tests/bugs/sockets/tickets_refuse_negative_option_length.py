#!/usr/bin/python3
# Status: open
# Fault: On a host with tickets, `getsockopt` for an IPv6 option fails with `EINVAL` if its length is negative, as an uninitialized one can be. That holds outside Nearwire too.
# Harm: results
# Rank: 90
# Why: The kernel refuses such a length wherever a cgroup program is attached to `getsockopt`.
"""Without the programs, the kernel takes the length for a very large one. In `control` it is 4."""

from rig.pair import CONTROL, End, run

ASK = """s, value, size = socket.socket(socket.AF_INET6), ctypes.c_int(), ctypes.c_int({})
ctypes.CDLL(None).getsockopt(s.fileno(), socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, ctypes.byref(value), ctypes.byref(size))"""


def main():
    print("expected: 0\ncame:    ", came := End("vm0")(ASK.format(4 if CONTROL else -1)))
    return came != 0


run(main)
