#!/bin/bash
# Status: fixed
# Ringless: The cure keeps this program on TCP.
# Needs: debian-kernel, backstop
#
# Under the backstop, a PyPy program that wrote a `syscall` into memory of its own kept its rings. It passed a socket
# to its child by that call, and the child read a clean end of file in place of the ring's bytes.
#
# `control` passes it through libc.
# shellcheck source=tests/support/scenarios/tail.sh
. "$(dirname "$0")/scenarios/tail.sh"

cat >client.py <<'END'
import ctypes, mmap, os, select, socket, struct
near, far = socket.socketpair()
if os.fork() == 0:
    s = socket.socket(fileno=socket.recv_fds(far, 1, 1)[1][0])
    select.select([s], [], [], 0.3)  # for recalled bytes, as in tail.h
    first = s.recv(1, socket.MSG_DONTWAIT)
    s.send(first)
    print(len(first + s.makefile("rb").read()), "bytes, then a clean EOF", flush=True), os._exit(0)
code = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE, 7)
code.write(b"\xb8\x2e\0\0\0\x0f\x05\xc3")  # mov $SYS_sendmsg, %eax; syscall; ret
own = ctypes.CFUNCTYPE(ctypes.c_long, ctypes.c_int, ctypes.c_char_p, ctypes.c_int)(ctypes.addressof(ctypes.c_char.from_buffer(code)))
s = socket.create_connection((os.environ["PEER"], 7000))
for _ in range(3000): s.send(b"w"), s.recv(1)
select.select([s], [], [])
kept = []
def at(data): return kept.append(ctypes.create_string_buffer(data)) or ctypes.addressof(kept[-1])
rights = struct.pack("Niiii", 20, socket.SOL_SOCKET, socket.SCM_RIGHTS, s.fileno(), 0)
message = struct.pack("7N", 0, 0, at(struct.pack("NN", at(b"."), 1)), 1, at(rights), len(rights), 0)
socket.send_fds(near, [b"."], [s.fileno()]) if os.environ["CONTROL"] == "1" else own(near.fileno(), message, 0)
os.wait()
END
compare_tails env CONTROL=$control pypy3 client.py
exit $result
