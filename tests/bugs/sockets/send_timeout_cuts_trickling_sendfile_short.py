#!/usr/bin/python3
# Status: fixed
"""A blocking sendfile has a send timeout of 0.3 s. Its reader takes some bytes in each such time, but too few to make the
socket look writable. On TCP the call as a rule goes on to the end. So it must here.

`control` has a reader that keeps up.
"""

from rig.pair import CONTROL, End, connect, run

SIZE = 2 << 20


def main():
    writer, reader = End("vm0"), End("vm1")
    connect(writer, reader)
    writer("c.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, struct.pack('ll', 0, 300_000))")
    reader.tell(f"while c.recv(30_000): time.sleep({0 if CONTROL else 0.1})\n0")
    sent = writer(f"os.sendfile(c.fileno(), os.open('/dev/zero', os.O_RDONLY), None, {SIZE})")
    print(f"of {SIZE} bytes, sendfile gave {sent}")
    return sent != SIZE


run(main)
