#!/bin/bash
# Status: fixed
#
# With a small SO_SNDBUF, a send of 4,097 bytes whose last byte is unreadable gives EFAULT on TCP, and sends
# nothing. On rings it sends the first part and succeeds. gVisor's PartialBadBufferTest.SendMsgTCP shows it.
# This is small: TCP does the same with longer buffers.
#
# `control` leaves SO_SNDBUF alone.
set -u
nw=${NEARWIRE:?the path of the nearwire command}
export NEARWIRE_LAB=${NEARWIRE_LAB:-partly} NEARWIRE_EAGER=wait
"$nw" lab up --hosts 1 --vms 1 >/dev/null || exit 2
trap '"$nw" lab down' EXIT
program='
import ctypes, mmap, socket, sys, time
from rig.warming import rounds_onto_rings
libc = ctypes.CDLL(None, use_errno=True)
listener = socket.create_server(("127.0.0.1", 0))
client = socket.create_connection(listener.getsockname())
server = listener.accept()[0]
for _ in rounds_onto_rings(client, 100): client.send(b"x"), server.recv(1), server.send(b"y"), client.recv(1), time.sleep(0.002)
if sys.argv[1] != "control": client.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4097)
pages = mmap.mmap(-1, 8192)
start = ctypes.addressof(ctypes.c_char.from_buffer(pages))
libc.mprotect(ctypes.c_void_p(start + 4096), 4096, 0)
sent = libc.send(client.fileno(), ctypes.c_void_p(start), 4097, 0)
print("send gives", sent if sent >= 0 else "errno %d" % ctypes.get_errno())
'
expected=$(timeout 20 "$nw" lab exec --plain vm0 -- python3 -c "$program" "${1:-}") || exit 2
came=$(timeout 20 "$nw" lab exec vm0 -- python3 -c "$program" "${1:-}")
printf 'expected (plain TCP): %s\nunder Nearwire:       %s\n' "$expected" "$came"
[ "$came" = "$expected" ] || exit 11
