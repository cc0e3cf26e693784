#!/usr/bin/python3
# Status: fixed
"""Servers with a TCP_USER_TIMEOUT of 3 s send long answers to clients that read steadily. One client's receive
buffer is at the limit of net.ipv4.tcp_rmem. The other has forked. Neither has any privilege.

`control` has clients that keep up. `plain` is on plain TCP.
"""

import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig.pair import CONTROL, End, outcome, run
from scenarios.backlogs import START, connect_with_full_ring

REST = 24 << 20


def take_largest_buffer(c):
    """As the kernel's tuning leaves it, and past what SO_RCVBUF could set."""
    size = 2 * int(Path("/proc/sys/net/core/rmem_max").read_text()) + 2
    Path("/proc/sys/net/ipv4/tcp_rmem").write_text(f"4096 131072 {size}")
    c.setsockopt(socket.SOL_SOCKET, 33, size // 2)  # SO_RCVBUFFORCE
    c.setsockopt(socket.SOL_SOCKET, 72, 0)  # SO_BUF_LOCK


def fork_a_holder(_):
    if os.fork() == 0:
        time.sleep(30), os._exit(0)


def read(c, size):
    os.setuid(65534)
    count, end = 0, time.monotonic() + 6
    while isinstance(piece := outcome(lambda: c.recv(size)), int):
        count += piece
        time.sleep(0.064 * (time.monotonic() < end and not CONTROL))
    return [count, piece]


def download(vms, prepare, size):
    client, server = End(vms[0]), End(vms[1])
    connect_with_full_ring(client, server, vms[1])
    client(f"{prepare}(c)")
    server("c.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 3000)")
    client.tell(f"read(c, {size})")
    server(f"c.sendall(bytes({REST}))"), server("c.close()")
    return client.hear()


def main():
    with ThreadPoolExecutor(2) as pool:
        # TCP opens a window by a sixteenth of the buffer, so the first client must read faster.
        largest = pool.submit(download, ("vm0", "vm1"), "take_largest_buffer", 20480)
        forked = pool.submit(download, ("vm1", "vm0"), "fork_a_holder", 8192)
    results = [largest.result(), forked.result()]
    print(f"of {START + REST} bytes, the client with the largest buffer read {results[0]}, and the one that forked {results[1]}")
    return results != [[START + REST, "EOF"]] * 2


run(main)
