#!/bin/bash
# Status: fixed
#
# A program runs a helper outside Nearwire, which inherits its sockets while they have unread ring bytes.
# After that, TCP_SAVED_SYN is empty, and the connect that confirms a non-blocking connect gives EISCONN in
# place of 0. gVisor's NonBlockingConnectRemoteClose shows the second. Both are small: no byte is lost.
#
# `control` reads the bytes before it runs the helper.
set -u
nw=${NEARWIRE:?the path of the nearwire command}
export NEARWIRE_LAB=${NEARWIRE_LAB:-forgets} NEARWIRE_EAGER=wait
"$nw" lab up --hosts 1 --vms 1 >/dev/null || exit 2
trap '"$nw" lab down' EXIT
program='
import socket, subprocess, sys, time
from rig.warming import rounds_onto_rings
SAVE_SYN, SAVED_SYN = 27, 28
listener = socket.create_server(("127.0.0.1", 0))
if sys.argv[2] == "saves": listener.setsockopt(socket.IPPROTO_TCP, SAVE_SYN, 1)
client = socket.socket()
client.setblocking(False)
client.connect_ex(listener.getsockname())
server = listener.accept()[0]
client.setblocking(True)
def send(): client.send(b"x"), server.send(b"y"), time.sleep(0.002)
def read(): client.recv(1), server.recv(1)
for _ in range(100) if sys.argv[2] == "saves" else rounds_onto_rings(client, 100): send(), read()
send()
if sys.argv[1] == "control": read()
subprocess.run(["/bin/true"], env={}, pass_fds=[client.fileno(), server.fileno()])
print("saved SYN of", len(server.getsockopt(socket.IPPROTO_TCP, SAVED_SYN, 500)), "bytes; connect gives",
      client.connect_ex(listener.getsockname()))
'
# A socket that saves its SYN stays on TCP, so only the second run has a hand-back.
for syn in saves drops; do
  expected=$(timeout 20 "$nw" lab exec --plain vm0 -- python3 -c "$program" "${1:-}" $syn) || exit 2
  came=$(timeout 20 "$nw" lab exec vm0 -- python3 -c "$program" "${1:-}" $syn)
  printf 'expected (plain TCP): %s\nunder Nearwire:       %s\n' "$expected" "$came"
  [ "$came" = "$expected" ] || exit 11
done
