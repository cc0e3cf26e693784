#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""A container starts during a leave, and gets a tenant by `vm add`. After a restart it is in the default tenant.

`annotation` has the tenant there, and none in the command. `control` has no leave.
"""

import sys

from rig.box import CONTROL, NEARWIRE, WRAPPER, main, run, until


def case(host):
    host.start_agent(), host.use_podman()
    if not CONTROL:
        run(NEARWIRE, "agent", "leave")
    annotated = "annotation" in sys.argv
    host.podman_run("-d", "--name=db", *["--annotation=nearwire/tenant=red"] * annotated, command=["sleep", "600"])
    netns = run("podman", "inspect", "--format={{.NetworkSettings.SandboxKey}}", "db").stdout.strip()
    print(run(NEARWIRE, "vm", "add", "db", "--netns", netns, *["--tenant=red"] * (not annotated)).stderr, end="")
    if not annotated:
        run(NEARWIRE, "agent", "leave", "--undo")
        run("podman", "--runtime", WRAPPER, "stop", "-t0", "db")
        run("podman", "--runtime", WRAPPER, "start", "db")
    tenants = [vm["tenant"] for vm in until(lambda: host.ask("vm", "list"), "the VM")]
    print(f"expected: ['red']\ncame:     {tenants}")
    return tenants == ["red"]


main(case, seconds=400)
