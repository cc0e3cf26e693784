#!/usr/bin/python3
# Status: fixed
"""A server passes its sockets one by one to a program outside Nearwire, while its peer has ring bytes unread.
Each pass waits for the agent. That must not rest between them, as it does when offers trickle in.

`control` leaves nothing unread.
"""

from rig.namespaces import CONTROL, NEARWIRE, main, until

SERVER = """
import socket, subprocess, sys, time
own, other = socket.socketpair()
subprocess.Popen(["/bin/cat"], stdin=other, stdout=subprocess.DEVNULL, env={})
listener = socket.create_server(("", 7000), backlog=500)
print("listening", flush=True)
peers = [listener.accept()[0] for _ in range(500)]
while [peer.recv(1) for peer in peers][0] != b".":
    for peer in peers: peer.send(b"x")
for peer in peers: peer.send(sys.argv[1].encode())
times = []
for peer in peers:
    began = time.monotonic()
    socket.send_fds(own, [b"x"], [peer.fileno()])
    times.append(time.monotonic() - began)
print("prompt", sum(each < 0.008 for each in times[-200:]), flush=True)
"""
CLIENT = """
import select, socket, sys, time
peers = [socket.create_connection((sys.argv[1], 7000)) for _ in range(500)]
while not select.select([sys.stdin], [], [], 0)[0]:
    for peer in peers: peer.send(b"x")
    for peer in peers: peer.recv(1)
for peer in peers: peer.send(b".")
time.sleep(100)
"""


def case(rig):
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    server = db.python(NEARWIRE, SERVER, "" if CONTROL else "unread")
    server.said("listening", 10, "the server")
    client = web.python(NEARWIRE, CLIENT, db.address)
    until(lambda: host.ask("ss", "--json").stdout.count('"shm"') == 1000, 40, "every connection on rings")
    host.wait_for_rings()
    client.tell()
    prompt = int(server.said("prompt", 40, "the passes").split()[1])
    print(f"expected: of the last 200 passes, 20 or more take under half a rest\ncame:     {prompt}")
    return prompt >= 20


main(case)
