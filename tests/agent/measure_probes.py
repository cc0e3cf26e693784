#!/usr/bin/python3 -B
"""Usage: measure_probes.py CONNECTIONS WORKERS

Prints the agent's CPU time on a host of 40 VMs with so many idle connections on rings, first while the
network is left alone and then while the host's rules are rewritten five times a second. Each client VM calls
each server VM, and each VM has so many workers. Last it blocks one server, and prints how soon its
connections left their rings.
"""

import datetime
import json
import os
import resource
import selectors
import socket
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from agent_helpers import PORT, LoneAgent, register, route_to  # noqa: E402
from harness import NEARWIRE, PYTHON, wait_until  # noqa: E402

SERVERS = range(1, 21)
CLIENTS = range(21, 41)
RULES = """table inet wall { chain wall {
    type filter hook forward priority 0; ct state established accept; }; }"""


def serve():
    listener = socket.create_server(("", PORT), backlog=4096, reuse_port=True)
    selector = selectors.DefaultSelector()
    selector.register(listener, selectors.EVENT_READ)
    while True:
        for key, _ in selector.select():
            if key.fileobj is listener:
                selector.register(listener.accept()[0], selectors.EVENT_READ)
            else:
                key.fileobj.send(key.fileobj.recv(1))


def call(count):
    addresses = (f"10.0.{SERVERS[each % len(SERVERS)]}.2" for each in range(count))
    ends = [socket.create_connection((address, PORT)) for address in addresses]
    while not os.path.exists("/run/rest"):
        for end in ends:
            end.send(b"x"), end.recv(1)
        time.sleep(3)
    time.sleep(3600)


def share_of_core(stat, seconds, meanwhile):
    def used():
        return [sum(map(int, Path(each).read_text().rsplit(")")[-1].split()[11:13])) for each in stat]

    before, began = used(), time.monotonic()
    while time.monotonic() < began + seconds:
        meanwhile(), time.sleep(0.2)
    took = time.monotonic() - began
    return [round((after - earlier) / took, 1) for earlier, after in zip(before, used(), strict=True)]


def measure(agent, connections, workers):
    agent.run("nft", RULES)
    for number in *SERVERS, *CLIENTS:
        register(agent, f"vm{number}", route_to(agent, f"vm{number}", number))
    for number in *SERVERS, *CLIENTS:
        count = connections // len(CLIENTS) // workers if number in CLIENTS else 0
        time.sleep(2 * (number == CLIENTS[0]))
        inside = ["ip", "netns", "exec", f"vm{number}", "env", "NEARWIRE_EAGER=1"]
        agent.start(*inside, NEARWIRE, "run", "--", PYTHON, "-B", __file__, "work", workers, count)

    def total(name):
        return agent.status()["totals"][name]

    wait_until(lambda: time.sleep(2) or total("shm_connections") > 0.99 * connections, "rings", 300)
    agent.run("touch", "/run/rest"), time.sleep(10)
    status = agent.status()
    print(total("shm_connections"), "connections in", status["channels"], "channels")
    stat = [f"/proc/{status['worker_pid']}/{part}stat" for part in ("", f"task/{status['worker_pid']}/")]
    print("percent of a core, in all and on the broker's thread")
    print("left alone:", *share_of_core(stat, 30, lambda: None))
    print("rewritten:", *share_of_core(stat, 30, lambda: agent.run("nft", f"flush ruleset; {RULES}")))
    print("pairings meanwhile:", total("paired_connections") - status["totals"]["paired_connections"])
    agent.run("nft", "insert rule inet wall wall ip daddr 10.0.1.2 drop")
    began = time.time()
    time.sleep(5)
    lines = agent.process.output().splitlines()
    if events := [json.loads(line) for line in lines if "connections_blocked" in line]:
        took = datetime.datetime.fromisoformat(events[-1]["time"]).timestamp() - began
        print(sum(each["connections"] for each in events), f"connections blocked within {took:.2f} s")


def main(*words):
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    if words[0] == "work":
        for _ in range(int(words[1]) - 1):
            if os.fork() == 0:
                break
        return call(int(words[2])) if int(words[2]) else serve()
    with tempfile.TemporaryDirectory() as folder, LoneAgent(Path(folder), "--set", "budget=4G") as agent:
        return measure(agent, *map(int, words))


if __name__ == "__main__":
    main(*sys.argv[1:]) if sys.argv[2:] else sys.exit(__doc__)
