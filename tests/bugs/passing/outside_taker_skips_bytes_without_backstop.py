#!/usr/bin/python3
# Status: fixed
"""A program outside Nearwire takes a socket that has unread ring bytes. Its read must give them first, whether their writer
then shuts down, closes, writes more over TCP or does nothing. In the control the taker runs under Nearwire.
"""

from rig.pair import CONTROL, End, connect, need_ring_bytes, run

PIDFD_GETFD = 438
OUTSIDE = ["sh", "-c", 'shift 3; exec "$@"', "sh"]  # It drops `nearwire run --`.


def read_after(clients_call):
    client, server, taker = End("vm0"), End("vm1"), End("vm1", () if CONTROL else OUTSIDE)
    connect(client, server), taker("0")
    client("c.send(b'request')")
    need_ring_bytes(server)
    number = taker(f"ctypes.CDLL(None).syscall({PIDFD_GETFD}, os.pidfd_open({server.p.pid}), {server('c.fileno()')}, 0)")
    client(clients_call)
    print(f"after {clients_call} the taker read", came := taker(f"os.read({number}, 7).decode()"))
    return came


def main():
    calls = "c.shutdown(socket.SHUT_WR)", "c.close()", "c.sendto(b'and more', c.getpeername())", "0"
    return set(map(read_after, calls)) != {"request"}


run(main)
