#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a command reports, which needs no ring.
"""A VM has 12,000 connections to another tenant's. To explain them, the agent's main thread looks each one up in the
kernel, with no bound. With 90,000 that took so long that the supervisor killed the worker. This counts its calls.

Control: 1,000 connections.
"""

import signal

from rig.namespaces import CONTROL, main

COUNT = 1000 if CONTROL else 12000
BEGIN = f"import resource, signal, socket, sys; resource.setrlimit(resource.RLIMIT_NOFILE, (16384, 16384)); count = {COUNT}"
ACCEPT = """
listener = socket.create_server(("", 7000), backlog=4096)
print("listening", flush=True)
held = [listener.accept() for _ in range(count)]
signal.pause()
"""
DIAL = """
held = [socket.create_connection((sys.argv[1], 7000)) for _ in range(count)]
print("connected", flush=True)
signal.pause()
"""


def case(rig):
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host, "--tenant", "red"), db.add(host, "--tenant", "blue")
    db.python(None, BEGIN + ACCEPT).said("listening", 10, "the server")
    web.python(None, BEGIN + DIAL, db.address).said("connected", 60, "the connections")
    calls = rig.folder / "calls"
    host.agent.process.send_signal(signal.SIGSTOP)  # or the supervisor would take the traced worker for hung
    # Before Linux 6.9 another thread makes each lookup, while the main thread waits.
    tracer = rig.start("strace", "-o", calls, "-e", "trace=sendto,futex", "-p", host.status()["worker_pid"])
    tracer.said("strace: Process", 10, "the tracer")
    listed = [each["reason_code"] for each in host.call("connections", name="web")].count("other_tenant")
    tracer.process.send_signal(signal.SIGINT), tracer.process.wait()
    lookups = calls.read_text().count("\n")
    print(f"expected: {COUNT} connections explained by under 8000 calls\ncame:     {listed} by {lookups}")
    return listed == COUNT and 500 < lookups < 8000


main(case)
