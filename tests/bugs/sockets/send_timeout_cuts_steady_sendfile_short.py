#!/usr/bin/python3
# Status: fixed
"""A process with two threads sends a file by one blocking sendfile, with an SO_SNDTIMEO of 2 s. Its reader never pauses for
long, but takes over 4 s in all. On TCP the whole file is sent. Here the call returns short after 2 s.

`control` sets no timeout.
"""

from rig.pair import CONTROL, End, connect, run

SIZE = 200 << 20


def main():
    writer, reader = End("vm0"), End("vm1")
    connect(writer, reader)
    writer(f"background(lambda: time.sleep(60)); file = tempfile.TemporaryFile(); file.truncate({SIZE})\n0")
    CONTROL or writer("c.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, struct.pack('ll', 2, 0))")
    reader.tell("while c.recv(1 << 20, socket.MSG_WAITALL): time.sleep(.02)\n0")
    sent = writer(f"os.sendfile(c.fileno(), file.fileno(), 0, {SIZE})")
    print(f"sendfile gave {sent} of {SIZE}")
    return sent != SIZE


run(main)
