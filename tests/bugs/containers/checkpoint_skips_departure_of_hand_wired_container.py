#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""A container with nearwire/tenant starts with --network none. The operator gives it a link and adds it as `shop`.
Its checkpoint must make that VM depart first, whether or not CRIU then works here. `control`: it has no annotation."""
from rig.box import CONTROL, NEARWIRE, WRAPPER, main, run


def case(host):
    host.use_podman()
    host.start_agent()
    host.podman_run("-d", "--name=web", "--network=none", *["--annotation=nearwire/tenant=red"] * (not CONTROL), command=["sleep", "600"])
    pid, id = run("podman", "inspect", "--format={{.State.Pid}} {{.Id}}", "web").stdout.split()
    run("sh", "-ec", f"ip link add v0 up type veth peer v1 netns {pid}; nsenter -t {pid} -n sh -c 'ip link set v1 up; ip a add 10.1.0.1/24 dev v1'")
    run(NEARWIRE, "vm", "add", "shop", f"--netns=/proc/{pid}/ns/net", "--tenant=red")
    done = run(WRAPPER, "checkpoint", "--image-path", host.folder / "images", id, check=False)
    print(done.returncode, done.stderr[:500], host.agent.output()[-700:])
    return "depart" in host.agent.output()


main(case)
