"""Drives the runtime as Docker does: a container's link is removed only after its `delete`."""

import json

from rig.box import WRAPPER, Process, run

SWITCH = "ip netns add switch; ip -n switch link add br0 up type bridge"


def plug(port, netns, address):
    """`netns` is a path."""
    run("ip", "-n", "switch", "link", "add", port, "up", "master", "br0", "type", "veth", "peer", "eth0", "netns", netns)
    run("nsenter", f"--net={netns}", "sh", "-ec", f"ip address add {address}/24 dev eth0; ip link set eth0 up")


def start(host, name, command, address=None, beside=None):
    """The container has an address of its own, or the network of the process `beside`. Returns its first process."""
    bundle = host.folder / "containers" / name
    (bundle / "root").mkdir(parents=True, exist_ok=True)
    mounts = [{"destination": at, "source": at, "options": ["rbind", "ro"]} for at in ("/usr", "/lib", "/lib64")]
    mounts += [{"destination": "/shared", "source": str(host.shared), "options": ["rbind"]}]
    mounts += [{"destination": "/proc", "type": "proc"}, {"destination": "/dev", "type": "tmpfs", "source": "dev"}]
    network = {"type": "network"} | ({"path": f"/proc/{beside}/ns/net"} if beside else {})
    config = {
        "ociVersion": "1.0.2",
        "root": {"path": "root"},
        "process": {"args": command, "cwd": "/", "env": ["PATH=/usr/bin"]},
        "mounts": mounts,
        "annotations": {"nearwire/tenant": "shop"},
        "linux": {"namespaces": [{"type": "pid"}, {"type": "mount"}, network], "cgroupsPath": f"{host.cgroup}/{name}"},
    }
    (bundle / "config.json").write_text(json.dumps(config))
    runtime = Process(WRAPPER, "create", "--bundle", bundle, "--pid-file", bundle / "pid", name)
    assert runtime.wait(30) == 0, runtime.output()
    pid = (bundle / "pid").read_text()
    if address:
        plug(name, f"/proc/{pid}/ns/net", address)
    run(WRAPPER, "start", name)
    return pid


def stop(name):
    run(WRAPPER, "delete", "--force", name)
    run("ip", "-n", "switch", "link", "delete", name, check=False)
