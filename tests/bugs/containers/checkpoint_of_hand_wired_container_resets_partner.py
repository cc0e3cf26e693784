#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""The operator wires a container, and adds it with `--pid`. Its checkpoint must not count as a crash. A stand-in for runc
ends the container, as a dump does.

`control` gives the container a tenant, and so an enrolment.
"""

import json
import shutil

from rig.box import CONTROL, NEARWIRE, WRAPPER, main, run, until

RUNC = """#!/bin/sh
[ "$1" = checkpoint ] || exec {runc} "$@"
kill -9 {pid}
while grep -qs ^VmSize /proc/{pid}/status; do sleep .05; done
"""
WIRE = "ip link add v0 up type veth peer v1 netns shop; ip -n shop link set v1 up; ip -n shop a add 10.1.0.1/24 dev v1"


def case(host):
    host.use_podman()
    host.start_agent()
    run("ip", "netns", "add", "shop")
    options = ["--name=web", "--network=ns:/run/netns/shop", *["--annotation=nearwire/tenant=red"] * CONTROL]
    host.podman_run("-d", *options, command=["sleep", "600"])
    pid, container = run("podman", "inspect", "--format={{.State.Pid}} {{.Id}}", "web").stdout.split()
    run("sh", "-ec", WIRE)
    run(NEARWIRE, "vm", "add", "web", "--netns=/run/netns/shop", f"--pid={pid}")
    (runc := host.folder / "runc").write_text(RUNC.format(runc=shutil.which("runc"), pid=pid))
    runc.chmod(0o755)
    run(WRAPPER, "checkpoint", "--image-path", host.folder / "images", container, env={"PATH": f"{host.folder}:/usr/bin"})
    until(lambda: "vm_removed" in host.agent.output(), "the VM's end", 60)
    events = [json.loads(line) for line in host.agent.output().splitlines() if '"vm_' in line]
    print(*events, sep="\n")
    return [event["partners_reset"] for event in events if "partners_reset" in event] == [False]


main(case, seconds=300)
