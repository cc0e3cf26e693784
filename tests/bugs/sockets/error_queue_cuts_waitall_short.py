#!/usr/bin/python3
# Status: fixed
"""A socket has IP_RECVERR, and the completion of a zero-copy send in its error queue. A read with MSG_WAITALL that has begun
with ring bytes then returns short, as if the stream had ended. On TCP it waits for the rest.

`control` makes an ordinary send.
"""

import time

from rig.pair import CONTROL, End, connect, need_ring_bytes, run, warm

IP_RECVERR, SO_ZEROCOPY, MSG_ZEROCOPY = 11, 60, 0x4000000


def main():
    reader, writer = End("vm0"), End("vm1")
    connect(reader, writer)
    reader(f"c.setsockopt(socket.IPPROTO_IP, {IP_RECVERR}, 1); c.setsockopt(socket.SOL_SOCKET, {SO_ZEROCOPY}, 1)\n0")
    reader(f"c.send(b'x', {0 if CONTROL else MSG_ZEROCOPY})")
    writer("c.recv(1)")
    warm(writer, reader)  # These go by TCP whenever the reader is asleep first.
    writer("c.send(bytes(10))")
    time.sleep(0.1)
    need_ring_bytes(reader)
    reader.tell("c.recv(20, socket.MSG_WAITALL)")
    reader.is_silent(2)
    writer("c.send(bytes(10))")
    got = reader.hear()
    print(f"a read of 20 bytes with MSG_WAITALL gave {got}")
    return got != 20


run(main)
