#!/usr/bin/python3
# Status: fixed
"""Two workers that are not dumpable share a channel under `wide_families`. Once that is switched off, they must have
channels of their own.
"""

from pathlib import Path

from rig.commands import until
from rig.namespaces import NEARWIRE, main
from rig.verdict import need

SERVE = """
import socket, threading
def echo(peer):
    while peer.send(peer.recv(1)):
        pass
listener = socket.create_server(("", 7001))
print("listening", flush=True)
while True:
    threading.Thread(target=echo, args=[listener.accept()[0]]).start()
"""
ASK = """
import ctypes, socket, sys, time
ctypes.CDLL(None).prctl(4, 0, 0, 0, 0)
peer = socket.create_connection((sys.argv[1], 7001))
print("started", flush=True)
while True:
    peer.send(b"x"), peer.recv(1), time.sleep(0.002)
"""


def channels_of(pid):
    return {line.split()[5] for line in Path(f"/proc/{pid}/maps").read_text().splitlines() if "nearwire-channel" in line}


def case(rig):
    host = rig.host()
    host.config.write_text("wide_families = true\n")
    host.start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    db.python(NEARWIRE, SERVE).said("listening", 60, "the server")
    workers = [web.python(NEARWIRE, ASK, db.address) for _ in range(2)]
    for worker in workers:
        worker.said("started", 60, "a worker")
    one, other = (worker.pid for worker in workers)
    need(until(lambda: channels_of(one) & channels_of(other), 60), "the workers share no channel")
    host.config.write_text("wide_families = false\n")
    host.ask("agent", "reload")
    are_apart = until(lambda: (own := channels_of(one)) and (its := channels_of(other)) and not own & its, 30)
    print("the workers have", "channels of their own" if are_apart else "one channel")
    return bool(are_apart)


main(case)
