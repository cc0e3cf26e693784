#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""A file system times out in a sendfile, as NFS and sshfs may. The connection lives on, and its peer is later killed on
unread ring bytes. The writer must then read a reset, and reads a clean end of file.

`control` has the file fail with EIO.
"""

import errno
import os
import struct
import subprocess
import threading

from rig.two_vms import B, CONTROL, PYTHON, Host, line, sh, tell, verdict

READER = """import socket, time
listener = socket.create_server(("", 7000)); print("listening")
c = listener.accept()[0]
while c.recv(1) == b"?": c.send(b"!")
print("done"); time.sleep(600)"""
WRITER = """import os, socket, sys, time
file = os.open(sys.argv[2], os.O_RDONLY)
c = socket.create_connection((sys.argv[1], 7000))
def is_by_ring(act):
    sent = lambda: c.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 160)[156:]
    before = sent(); act()
    return sent() == before
def warm():
    while not is_by_ring(lambda: [(c.send(b"?"), c.recv(1)) for _ in range(30)]): time.sleep(.01)
warm()
try: print(os.sendfile(c.fileno(), file, 0, 100))
except OSError as error: print(error.errno)
warm()
print(is_by_ring(lambda: c.send(b".unread"))); input()
try: print(c.recv(1) or "EOF")
except ConnectionResetError: print("ECONNRESET")"""
ERROR = errno.EIO if CONTROL else errno.ETIMEDOUT


def serve_file(device):
    """A FUSE file system that is one file, of which every read fails."""
    attributes = struct.pack("QII6Q10I", 600, 0, 0, 1, 4096, 8, 0, 0, 0, 0, 0, 0, 0o100444, 1, 0, 0, 0, 4096, 0)
    get_attributes, open_file, read, begin = 3, 14, 15, 26
    answers = {begin: struct.pack("II", 7, 31).ljust(64, b"\0"), get_attributes: attributes, open_file: struct.pack("QII", 0, 1, 0)}
    while True:
        _, operation, number = struct.unpack_from("IIQ", os.read(device, 1 << 17))
        error = 0 if operation in answers else ERROR if operation == read else errno.ENOSYS
        answer = answers.get(operation, b"")
        os.write(device, struct.pack("IiQ", 16 + len(answer), -error, number) + answer)


host = Host()
sh("modprobe fuse")
(file := host.folder / "file").touch()
device = os.open("/dev/fuse", os.O_RDWR)
options = f"fd={device},rootmode=100000,user_id=0,group_id=0"
subprocess.run(["mount", "-i", "-t", "fuse", "-o", options, "failing", file], pass_fds=[device], check=True)
threading.Thread(target=serve_file, args=[device], daemon=True).start()
reader = host.start("b", *PYTHON, READER)
assert line(reader, 200) == "listening"
writer = host.start("a", *PYTHON, WRITER, B, file)
assert (steps := [line(each, 200) for each in (writer, writer, reader)]) == [str(ERROR), "True", "done"], steps
reader.kill(), reader.wait()
tell(writer)
print("expected: ECONNRESET\ncame:    ", came := line(writer, 200))
writer.wait()
verdict(came == "ECONNRESET")
