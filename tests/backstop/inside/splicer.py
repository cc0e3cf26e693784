"""Usage: splicer.py ADDRESS CASE

It gets a connection to `unseen serve` onto rings, makes calls from libffi's memory, and prints what came.
"""

import ctypes
import errno
import mmap
import os
import select
import socket
import struct
import sys
import time

DUP2, SENDFILE, SPLICE, IO_URING_SETUP, IO_URING_ENTER = 33, 40, 275, 425, 426
KERNELS_INFO, CLOSE_WAIT, SO_COOKIE = 0x4E57, 8, 57
# mov 8(%rsp), %rax; mov %rcx, %r10; syscall; ret
CODE = bytes.fromhex("488b442408 4989ca 0f05 c3")

allocate, runnable = ctypes.CDLL("libffi.so.8").ffi_closure_alloc, ctypes.c_void_p()
allocate.restype = ctypes.c_void_p
ctypes.memmove(allocate(len(CODE), ctypes.byref(runnable)), CODE, len(CODE))
enter_kernel = ctypes.CFUNCTYPE(*[ctypes.c_long] * 8)(runnable.value)
pipes_outlet, pipes_inlet = os.pipe()
os.pwrite(file_with_b := os.memfd_create("b"), b"b", 0)


def unseen(number, *arguments):
    return enter_kernel(*arguments, *[0] * (6 - len(arguments)), number)


def kernels_info(connection):
    return connection.getsockopt(socket.IPPROTO_TCP, KERNELS_INFO, 160)


def on_rings(address):
    connection, segments = socket.create_connection((address.encode(), 7000)), None
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    while segments != (segments := kernels_info(connection)[152:]):
        time.sleep(0.01)
        for _ in range(50):
            connection.send(b"e"), connection.recv(1)
    return connection


def leave_tail_unread(connection):
    connection.send(b"T")
    while kernels_info(connection)[0] != CLOSE_WAIT:
        time.sleep(0.01)


def read_to_end(read):
    total = 0
    while (got := read()) > 0:
        total += got
    return f"{total} bytes, then {errno.errorcode.get(-got, 'EOF')}"


def write_between_two(connection, *call):
    connection.send(b"a"), unseen(*call), connection.send(b"c")
    return connection.recv(3, socket.MSG_WAITALL).decode()


def splice_from(connection):
    leave_tail_unread(connection)
    return read_to_end(lambda: unseen(SPLICE, connection.fileno(), 0, pipes_inlet, 0, 4096))


def splice_later(connection):
    print(*connection.getsockopt(socket.SOL_SOCKET, SO_COOKIE, 8), "on rings", flush=True)
    while not select.select([sys.stdin], [], [], 0.05)[0]:
        connection.send(b"e"), connection.recv(1)
    return splice_from(connection)


def splice_behind_ring(connection):
    """The echo fills its ring, and goes on by TCP."""
    connection.send(b"a"), connection.recv(1, socket.MSG_PEEK)
    received = kernels_info(connection)[128:136]
    while kernels_info(connection)[128:136] == received:
        connection.send(b"b" * 4096)
    unseen(SPLICE, connection.fileno(), 0, pipes_inlet, 0, 1)
    return (os.read(pipes_outlet, 1) + connection.recv(1)).decode()


def splice_into(connection):
    os.write(pipes_inlet, b"b")
    return write_between_two(connection, SPLICE, pipes_outlet, 0, connection.fileno(), 0, 1)


def sendfile(connection):
    return write_between_two(connection, SENDFILE, connection.fileno(), file_with_b, 0, 1)


def seen_calls(connection):
    os.sendfile(connection.fileno(), file_with_b, 0, 1)
    os.splice(connection.fileno(), pipes_inlet, 1), os.splice(pipes_outlet, connection.fileno(), 1)
    return connection.recv(1).decode()


def io_uring_splice(connection):
    def splice():
        splices, entries_offset, waits = 30, 0x10000000, 1
        made = (ctypes.c_uint32 * 30)()
        ring = unseen(IO_URING_SETUP, 1, ctypes.addressof(made))
        tail_at, results_at = made[11], made[25]
        queues, entry = mmap.mmap(ring, 4096), mmap.mmap(ring, 64, offset=entries_offset)
        struct.pack_into("=B3xiqqI16xi", entry, 0, splices, pipes_inlet, -1, -1, 4096, connection.fileno())
        queues[tail_at] = 1
        while unseen(IO_URING_ENTER, ring, 1, 1, waits) != 0:
            pass
        return struct.unpack_from("i", queues, results_at + 8)[0]

    leave_tail_unread(connection)
    return read_to_end(splice)


def copy_without_proc(connection):
    leave_tail_unread(connection)
    os.chroot(os.path.dirname(__file__))
    copy = unseen(DUP2, connection.fileno(), 900)
    connection.close()
    return read_to_end(lambda: len(os.read(copy, 4096)))


print(globals()[sys.argv[2]](on_rings(sys.argv[1])))
