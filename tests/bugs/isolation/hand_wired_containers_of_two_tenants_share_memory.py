#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""Two containers start with --network none, one with nearwire/tenant=red and one with blue. The operator links them and
runs `vm add NAME --netns ...`, whose --tenant defaults to "the one that it has". Both land in the empty tenant, and
share memory. `control`: the same commands, for containers that had a network at their start.
`reload`: a reload follows. `renamed`: the VMs' names are not the containers'."""
import sys
import time

from rig.box import CONTROL, NEARWIRE, PYTHON, main, run

SERVER = "import socket\nc = socket.create_server(('', 7000)).accept()[0]\nwhile b := c.recv(99): c.send(b)"
CLIENT = "import socket, time\nc = socket.create_connection(('10.1.0.1', 7000))\nwhile True: c.send(b'x'); c.recv(1); time.sleep(.001)"


def case(host):
    host.use_podman()
    host.start_agent()
    pids = {}
    for name, tenant in ("db", "red"), ("web", "blue"):
        host.podman_run("-d", f"--name={name}", *["--network=none"] * (not CONTROL), f"--annotation=nearwire/tenant={tenant}", command=["sleep", "600"])
        pids[name] = run("podman", "inspect", "--format={{.State.Pid}}", name).stdout.strip()
    run("ip", "link", "add", "v", "netns", pids["db"], "type", "veth", "peer", "v", "netns", pids["web"])
    for number, (name, pid) in enumerate(pids.items(), 1):
        run("nsenter", "-t", pid, "-n", "sh", "-ec", f"ip link set v up; ip a add 10.1.0.{number}/24 dev v")
        run(NEARWIRE, "vm", "add", "vm-" * ("renamed" in sys.argv) + name, f"--netns=/proc/{pid}/ns/net")
    if "reload" in sys.argv:
        run(NEARWIRE, "agent", "reload")
    for name, program in ("db", SERVER), ("web", CLIENT):
        run("podman", "exec", "-d", name, *PYTHON, program)
        time.sleep(2)
    tenants = sorted(vm["tenant"] for vm in host.ask("vm", "list"))
    paths = [row["path"] for row in host.ask("ss")]
    print("expected: ['blue', 'red'] ['tcp', 'tcp']\ncame:    ", tenants, paths)
    return "shm" not in paths


main(case)
