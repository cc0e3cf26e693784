#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""The operator takes the container web out by `vm remove`, and adds it again as `shop`. It is then killed while its FIN
waits behind a slow reader's window. The reader must get an error, and the VM must go.

`control` adds it again as `web`.
"""

from rig.box import CONTROL, NEARWIRE, PYTHON, main, run, until

SERVER = """import socket
door = socket.create_server(('', 7000)); print('listening'); c = door.accept()[0]; c.settimeout(1)
while True:
    try: c.send(b'x' * 9999)
    except TimeoutError: print('full')"""
CLIENT = """import os, socket, time
c = socket.create_connection(('10.88.0.20', 7000))
while not os.path.exists('/shared/go'): time.sleep(.05)
try:
    while c.recv(99999): pass
    print('ended: end of file')
except OSError as error: print('ended:', error)"""


def case(host):
    host.use_podman()
    host.start_agent()
    host.podman_run("-d", "--name=web", "--ip=10.88.0.20", "--log-driver=k8s-file", command=[*PYTHON, SERVER])
    netns = host.ask("vm", "list")[0]["netns"]
    run(NEARWIRE, "vm", "remove", "web")
    run(NEARWIRE, "vm", "add", "web" if CONTROL else "shop", "--netns", netns)
    host.await_log("web", "listening", 60)
    host.podman_run("-d", "--name=reader", "--log-driver=k8s-file", command=[*PYTHON, CLIENT])
    host.await_log("web", "full", 60)
    run("podman", "rm", "-ft0", "web")
    (host.shared / "go").touch()
    ended = until(lambda: "ended" in host.logs("reader"), "", 30, fatal=False)
    left = set(host.vms()) - {"reader"}
    print("expected: an end, and no VM left\ncame:    ", host.logs("reader").strip() or "nothing", left)
    return ended and not left


main(case, seconds=400)
