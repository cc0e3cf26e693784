#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""`vm add --tenant` isolates a container and the host, and `tenant set` a namespace. After a reboot, each is back in the common tenant.
A reboot here ends the containers, empties /run/nearwire and changes the boot's id.

`control` only restarts the agent and the containers.
"""

import json
import os
import shutil
import socket
import uuid
from pathlib import Path

from rig.box import CONTROL, NEARWIRE, WRAPPER, main, run, until
from scenarios.tenants import Steps

COPY = Path("/var/lib/nearwire/tenants.json")


def start_service():
    """Makes the request of a service's drop-in, which itself needs systemd."""
    tenant = "host-" + Path("/proc/sys/kernel/random/boot_id").read_text().strip().replace("-", "")
    vm = {"name": "host", "netns": "/proc/1/ns/net", "addresses": ["10.88.0.1"], "tenant": tenant}
    with socket.socket(socket.AF_UNIX) as agent:
        agent.connect("/run/nearwire/agent/control.sock")
        agent.sendall(json.dumps(vm | {"version": 1, "command": "add", "keeps_tenant": True, "automatic": True}).encode() + b"\n")
        assert "result" in json.loads(agent.makefile().readline())


def new_boot(host):
    if not CONTROL:
        shutil.rmtree("/run/nearwire")
        (file := host.folder / str(uuid.uuid4())).write_text(f"{uuid.uuid4()}\n")
        run("mount", "--bind", file, "/proc/sys/kernel/random/boot_id")


def case(host):
    def vms():
        return {vm["name"]: vm for vm in host.ask("vm", "list")}

    def tenant(name):
        return until(lambda: vms().get(name), name, 60)["tenant"]

    def give(name, tenant):
        run(NEARWIRE, "vm", "add", name, "--netns", vms()[name]["netns"], "--tenant", tenant)

    def add_namespace(*words):
        run("sh", "-c", "ip netns delete plain; ip netns add plain")
        run(NEARWIRE, "vm", "add", "plain", "--netns=/run/netns/plain", "--address=10.1.0.1", *words)

    def reboot():
        run("podman", "stop", "--time=0", "--all")
        host.stop_agent()
        new_boot(host)
        run("podman", "--runtime", WRAPPER, "start", "early", "other")
        host.start_agent()
        run("podman", "--runtime", WRAPPER, "start", "late")
        start_service()

    check = Steps()
    host.use_podman()
    host.start_agent()
    for name in "early", "late", "other":
        host.podman_run("-d", f"--name={name}", command=["sleep", "600"])
    start_service()
    given = {"early": "red", "late": "blue", "host": "green"}
    for name in given:
        give(name, given[name])
    run(NEARWIRE, "tenant", "set", "vm/plain", "black")
    if not CONTROL:
        four = [*given.values(), "black"]
        saved = until(lambda: COPY.exists() and all(each in COPY.read_text() for each in four), "", 60, fatal=False)
        check("saved while the agent runs", bool(saved), True)
    reboot()
    check("after a reboot", {name: tenant(name) for name in given}, given)
    give("late", tenant("other"))
    until(lambda: not COPY.exists() or "blue" not in COPY.read_text(), "the copy", 60)
    reboot()
    add_namespace()
    check("after two", [tenant(name) for name in ("early", "late", "plain")], ["red", tenant("other"), "black"])

    run("podman", "stop", "--time=0", "--all")
    host.stop_agent()
    new_boot(host)
    if COPY.exists() and not CONTROL:
        COPY.write_text("{")
        check("a damaged copy is named", f"{COPY} is damaged" in run(NEARWIRE, "agent", check=False).stderr, True)

    os.environ["NEARWIRE_STATE_DIR"] = str(host.folder / "state")
    host.start_agent()
    run(NEARWIRE, "tenant", "set", "vm/plain", "white")
    until(lambda: run("grep", "-q", "white", host.folder / "state/state.json", check=False).returncode == 0, "the file", 60)
    host.stop_agent()
    new_boot(host)
    host.start_agent()
    add_namespace()
    check("with a state folder on a disk", tenant("plain"), "white")
    return check


main(case, seconds=500)
