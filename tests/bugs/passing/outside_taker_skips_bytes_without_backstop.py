#!/usr/bin/python3
# Status: open
# Fault: Without the backstop, a program outside Nearwire that takes a socket with `pidfd_getfd` skips its unread ring bytes, with no error.
# Harm: bytes
# Rank: 88
# Why: Only the kernel sees that call.
"""In the control the taker runs under Nearwire."""

from rig.pair import CONTROL, End, connect, need_ring_bytes, run

PIDFD_GETFD = 438
OUTSIDE = ["sh", "-c", 'shift 3; exec "$@"', "sh"]  # It drops `nearwire run --`.


def main():
    client, server, taker = End("vm0"), End("vm1"), End("vm1", () if CONTROL else OUTSIDE)
    connect(client, server)
    client("c.send(b'request')")
    need_ring_bytes(server)
    client("c.shutdown(socket.SHUT_WR)")
    number = taker(f"ctypes.CDLL(None).syscall({PIDFD_GETFD}, os.pidfd_open({server.p.pid}), {server('c.fileno()')}, 0)")
    came = taker(f"os.read({number}, 99)")
    print("expected: 7\ncame:    ", came)
    return came != 7


run(main)
