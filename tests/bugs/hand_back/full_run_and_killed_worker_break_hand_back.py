#!/usr/bin/python3
# Status: fixed
"""Another program has filled /run. A server gives a connection to `cat` with ring bytes unread, and the worker is
killed in the middle of the recall. `cat` must still get the bytes.

`control`: /run has room.
"""

import subprocess
import time

from rig.hosts import CONTROL, Host, Vm, need, run, sh

SERVER = """import subprocess
def give():
    peer = listener.accept()[0]
    while (byte := peer.recv(1)) != b'.': peer.send(byte)
    subprocess.run(['cat'], stdin=peer, stdout=peer, env={})
listener = socket.create_server(('', 7000))
background('give', give)"""
CLIENT = """def call():
    S['c'].settimeout(8), S['c'].sendall(b'.unread')
    time.sleep(1)  # or it may recall the bytes before the agent does
    return repr(S['c'].recv(6))
"""


def case():
    one = Host(1, peers=())
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", one, "10.0.0.2").add()
    server(SERVER), client(CLIENT), client("dial('c', '10.0.0.2', 0)")
    for _ in range(200):
        client("talk('c', 20)"), time.sleep(0.01)
        if one.ring_bytes() > 0:
            break
    need(one.ring_bytes() > 0, "the connection is not on rings")
    if not CONTROL:
        sh("mount -o remount,size=4m /run; while :; do head -c 4096 /dev/zero >> /run/filler; sleep 0.002; done >&- 2>&- &")
        sh("dd if=/dev/zero of=/run/more bs=4k", False)
    inode = client("__import__('os').fstat(S['c'].fileno()).st_ino")
    words = ["strace", "-f", "-o/dev/null", "-P", f"socket:[{inode}]", "-einject=sendmsg:signal=KILL"]
    tracer = subprocess.Popen([*words, f"-p{one.worker()}"], stderr=subprocess.PIPE, text=True)
    need("attached" in tracer.stderr.readline(), "strace does not attach")
    came = client("(background('c', call), outcome('c', 10))[1]")[0]
    need(one.status()["restarts"] == 1, "the worker was not killed")
    print(f"expected: b'unread'\ncame:     {came}")
    return came == "b'unread'"


run(case)
