#!/usr/bin/python3
# Status: fixed
"""With several threads reading one socket, a single read returns bytes that are not consecutive in the
stream. So workers that each take whole fixed-size records get torn ones. On TCP a read holds the socket's
lock, and its bytes are consecutive.

Control: one reading thread.
"""

import select
import socket
import struct
import threading

from rig.ends import meet, run


BURSTS, NUMBERS, RECORD, BATCH = 150, 140000, 1000, 1000


def server(s, trigger):
    import ctypes

    libc, gaps, reads, count = ctypes.CDLL(None), [], [], 3 if trigger else 1
    start = threading.Barrier(count + 1)

    def work():
        buffer = ctypes.create_string_buffer(RECORD * BATCH)
        segments = ctypes.create_string_buffer(
            b"".join(struct.pack("QQ", ctypes.addressof(buffer) + RECORD * i, RECORD) for i in range(BATCH))
        )
        messages = ctypes.create_string_buffer(
            b"".join(
                struct.pack("8Q", 0, 0, ctypes.addressof(segments) + 16 * i, 1, 0, 0, 0, 0)
                for i in range(BATCH)
            )
        )
        while True:
            start.wait()
            for index in range(libc.recvmmsg(s.fileno(), messages, BATCH, socket.MSG_DONTWAIT, None)):
                numbers = struct.unpack_from(
                    f"{struct.unpack_from('I', messages, 64 * index + 56)[0] // 8}Q", buffer, RECORD * index
                )
                reads.append(1)
                if numbers and numbers[-1] - numbers[0] != len(numbers) - 1:
                    gaps.extend((a, b) for a, b in zip(numbers, numbers[1:]) if b != a + 1)
            start.wait()

    for _ in range(count):
        threading.Thread(target=work, daemon=True).start()
    for _ in range(BURSTS):
        meet()
        while select.select([s], [], [], 0.03)[0]:
            start.wait(), start.wait()
        meet()
    return f"{len(gaps)} gaps within {len(reads)} reads" + (
        f", such as number {gaps[0][0]} followed by {gaps[0][1]}" if gaps else ""
    )


def client(s, trigger):
    import array

    s.setsockopt(socket.SOL_SOCKET, 32, 2 << 20)  # SO_SNDBUFFORCE, so that TCP takes a whole burst
    for burst in range(BURSTS):
        s.sendall(array.array("Q", range(burst * NUMBERS, (burst + 1) * NUMBERS)))
        meet(), meet()


def is_right(said):
    return said.startswith("0 gaps")


run(is_right)
