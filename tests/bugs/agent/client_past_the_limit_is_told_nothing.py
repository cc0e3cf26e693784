#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
"""With 256 idle clients on the control socket, the agent hangs up on the next without a word, and the command says
that no agent answers. It also hangs up so on a request that is too long.

Control: there are 250, and the request is short.
"""

import json
import socket
import threading

from rig.namespaces import CONTROL, main

REQUEST = b'{"version": 1, "command": "settings"}\n'


def case(rig):
    host = rig.host().start()

    def ask(request):
        client = socket.socket(socket.AF_UNIX)
        client.connect(f"{host.state}/control.sock")
        try:
            client.sendall(request)
            return client, json.loads(client.makefile().readline() or "{}")
        except OSError:
            return client, {}

    long = ask(REQUEST if CONTROL else b" " * 65536 + REQUEST)[1]
    idle = []
    while len(idle) < (250 if CONTROL else 256):
        client, answer = ask(REQUEST)
        # The agent calls its own socket now and then, which takes a place for a moment.
        idle += [client] if "result" in answer else []
    raw, command = ask(REQUEST)[1], host.ask("status", check=False)
    print("expected: each is served, or is told the limit\ncame:    ", long.get("error"), raw.get("error"), command.stderr)
    threading.Timer(0.3, idle[0].close).start()
    waits_for_room = host.ask("agent", "undrain", check=False).returncode == 0
    if CONTROL:
        return "result" in long and "result" in raw and command.returncode == 0
    return (
        "65536 bytes" in long.get("error", "")
        and "256 clients" in raw.get("error", "")
        and "256 clients" in command.stderr
        and waits_for_room
    )


main(case)
