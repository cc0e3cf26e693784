#!/usr/bin/python3
# Status: fixed
"""An earlier build of 0.5.0 stored the tenant of `host` without the mark by which a service's start finds it after a
reboot. The script takes that mark out of what the agent has stored, restarts the agent, and then plays a reboot.

`control` leaves the mark.
"""

import json
import shutil
import socket
import uuid
from pathlib import Path

from rig.box import CONTROL, NEARWIRE, main, run, until

COPY = Path("/var/lib/nearwire/tenants.json")
ADD = {"version": 1, "command": "add", "name": "host", "netns": "/proc/1/ns/net", "addresses": ["10.1.0.1"]}


def case(host):
    host.start_agent()
    run(NEARWIRE, "vm", "add", "host", "--netns=/proc/1/ns/net", "--address=10.1.0.1", "--tenant=red")
    state = Path("/run/nearwire/agent/state.json")
    until(lambda: all(file.exists() and "is_hosts" in file.read_text() for file in (COPY, state)), "the grant", 60)
    host.stop_agent()
    shutil.rmtree("/run/nearwire/live")
    for file in (COPY, state) * (not CONTROL):
        file.write_text(file.read_text().replace('"is_hosts":true,', ""))
        assert "is_hosts" not in file.read_text()
    host.start_agent()
    assert "host" in host.vms()
    until(lambda: '"is_hosts":true' in COPY.read_text(), "", 30, fatal=False)
    host.stop_agent()
    shutil.rmtree("/run/nearwire")
    (boot := host.folder / "boot").write_text(f"{uuid.uuid4()}\n")
    run("mount", "--bind", boot, "/proc/sys/kernel/random/boot_id")
    host.start_agent()
    with socket.socket(socket.AF_UNIX) as agent:  # as a service's drop-in does
        agent.connect("/run/nearwire/agent/control.sock")
        agent.sendall(json.dumps(ADD | {"tenant": "shared", "keeps_tenant": True, "automatic": True}).encode() + b"\n")
        assert "result" in json.loads(agent.makefile().readline())
    print("expected: red\ncame:    ", tenant := host.ask("vm", "list")[0]["tenant"])
    return tenant == "red"


main(case, seconds=300)
