#!/usr/bin/python3
# Status: fixed
"""A server gives its connections to `cat`, as inetd does, with ring bytes unread. The state folder's disk stalls for
12 s in the middle of a hand-back. The hand-back waits for the disk to take its note, and its connection is
reset. No call can stall on a disk that it does not touch, so strace shows where the notes go.
"""

import subprocess

from rig.hosts import Host, Vm, need, run

SERVER = """import subprocess
def give(peer):
    with peer:
        while (byte := peer.recv(1)) == b"x": peer.send(byte)
        subprocess.run(["cat"], stdin=peer, stdout=peer, stderr=subprocess.DEVNULL)
def accept():
    while True: threading.Thread(target=give, args=(listener.accept()[0],), daemon=True).start()
listener = socket.create_server(("", 7000))
background("accept", accept)"""
CLIENT = """from rig.warming import rounds_onto_rings
peers = [socket.create_connection(("10.0.0.2", 7000)) for _ in range(4)]
for _ in rounds_onto_rings(peers[0], 500, *peers[1:]):
    for peer in peers: peer.send(b"x"), peer.recv(1), time.sleep(0.0001)
def call(peer):
    peer.sendall(b"." + bytes(5000))
    return "ok" if peer.recv(5000, socket.MSG_WAITALL) == bytes(5000) else "cut short"
"""


def case():
    one = Host(1, peers=())
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", one, "10.0.0.2").add()
    server(SERVER), client(CLIENT)
    words = ["strace", "-f", "-o/run/renames", "-etrace=rename", f"-p{one.worker()}"]
    tracer = subprocess.Popen(words, stderr=subprocess.PIPE, text=True)
    need("attached" in tracer.stderr.readline(), "strace does not attach")
    client("[background(n, lambda peer=peer: call(peer)) for n, peer in enumerate(peers)]")
    results = client("[(outcome(n, 15) or ['no answer'])[0] for n in range(len(peers))]")
    tracer.terminate(), tracer.wait()
    notes = [line for line in open("/run/renames") if "hand-backs" in line]
    need(notes, "no hand-back was made")
    on_disk = [line for line in notes if one.state in line]
    print(f"expected: every call is ok, and no note is in the state folder\ncame:     {results}, {on_disk[:1]}")
    return set(results) == {"ok"} and not on_disk


run(case)
