"""A server's main thread ends while another serves a connection with 1,000 unread ring bytes."""

import contextlib
import os
import socket
import threading
import time

from rig.roles import (
    CONTROL,
    accepted,
    address,
    connected,
    expect,
    in_ring,
    lab,
    need_ring,
    read_to_end,
    start,
    tell,
    verdict,
    wait_to_be_told,
)


def serve_on_another_thread(port):
    is_connected = threading.Event()

    def serve():
        with accepted(port) as s, contextlib.suppress(OSError):
            is_connected.set()
            time.sleep(0.5)
            print("unread", in_ring(s))
            wait_to_be_told()
            s.recv(1000, socket.MSG_WAITALL)
            s.sendall(b"K")

    threading.Thread(target=serve).start()
    is_connected.wait()


def client(host, port, spawns):
    s = connected(host, port)
    time.sleep(0.2)
    s.sendall(b"A" * 1000)
    wait_to_be_told()
    began = time.time()
    if spawns:
        s.set_inheritable(True)
        os.system("true")
    print(f"took {time.time() - began:.1f} s")
    print("read", read_to_end(s.fileno()))


def part(server, port, spawns):
    expect(reader := start(0, server, port, CONTROL), "listening")
    writer = start(1, client, address(0), port, spawns)
    unread = expect(reader, "unread")
    if CONTROL:  # a process whose main thread has ended may be on TCP
        need_ring(unread)
    if not spawns:
        lab("migrate", "vm0", "host1"), lab("migrate", "vm0", "host0")
    tell(writer)
    took = expect(writer, "took")
    print(f"with system(), which took {took}:" if spawns else "with a migration:")
    tell(reader)
    return verdict("1 K, then EOF", expect(writer, "read"))


def case(server):
    return part(server, 7000, False) | part(server, 7001, True)
