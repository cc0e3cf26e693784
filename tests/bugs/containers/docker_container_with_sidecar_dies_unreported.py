#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""The runtime is driven as Docker drives it: a container's link is removed only after its `delete`, and its name is
only in Docker's own folder. A container with a sidecar in its network is killed with bytes left to send. The runtime
finds the sidecar alive with the address, and reports nothing, so the partner's read never ends. Nor does the VM have the
container's name.

`control` has no sidecar.
"""

import json
import time

from rig.box import CONTROL, NEARWIRE, PYTHON, WRAPPER, Process, main, run, until
from scenarios.traffic import READER, SENDER


def create(host, name, command, network=None):
    """Returns the container's id and its first process."""
    key = name.encode().hex().ljust(64, "0")
    bundle = host.folder / "containers" / key
    (bundle / "root").mkdir(parents=True, exist_ok=True)
    (bundle / "config.v2.json").write_text(json.dumps({"Name": f"/{name}"}))
    (bundle / "hostname").write_text(key[:12])
    binds = {path: path for path in ("/usr", "/lib", "/lib64")} | {"/etc/hostname": str(bundle / "hostname")}
    mounts = [{"destination": at, "source": path, "options": ["rbind", "ro"]} for at, path in binds.items()]
    mounts += [{"destination": "/proc", "type": "proc"}, {"destination": "/dev", "type": "tmpfs", "source": "dev"}]
    namespaces = [{"type": "pid"}, {"type": "mount"}, {"type": "network"} | ({"path": network} if network else {})]
    config = {
        "ociVersion": "1.0.2",
        "root": {"path": "root"},
        "process": {"args": command, "cwd": "/", "env": ["PATH=/usr/bin"]},
        "mounts": mounts,
        "linux": {"namespaces": namespaces, "cgroupsPath": f"{host.cgroup}/{name}"},
    }
    (bundle / "config.json").write_text(json.dumps(config))
    runtime = Process(WRAPPER, "create", "--bundle", bundle, "--pid-file", bundle / "pid", key)
    assert runtime.wait(30) == 0, runtime.output()
    return key, (bundle / "pid").read_text()


def start_sender(host):
    sender, pid = create(host, "sender", [*PYTHON, SENDER])
    run("sh", "-ec", f"""ip link add eth0 netns reader type veth peer eth0 netns {pid}
        ip -n reader address add 10.9.0.1/24 dev eth0; ip -n reader link set eth0 up
        nsenter -t {pid} -n sh -c 'ip address add 10.9.0.2/24 dev eth0; ip link set eth0 up'
        {WRAPPER} start {sender}""")
    return sender, pid


def case(host):
    host.start_agent()
    run("ip", "netns", "add", "reader")
    sender, pid = start_sender(host)
    if not CONTROL:
        run(WRAPPER, "start", create(host, "sidecar", ["sleep", "600"], f"/proc/{pid}/ns/net")[0])
    [vm] = host.ask("vm", "list")
    run(NEARWIRE, "vm", "add", "reader", "--netns", "/run/netns/reader", "--tenant", vm["tenant"])
    reader = Process("ip", "netns", "exec", "reader", *PYTHON, READER, "10.9.0.2").expect("connected")
    time.sleep(0.5)
    run(WRAPPER, "delete", "--force", sender)
    run("ip", "-n", "reader", "link", "delete", "eth0", check=False)
    ended = until(lambda: "ended" in reader.output(), "", 15, fatal=False)
    print("expected: a VM named sender, and an error after the bytes that had arrived")
    print(f"came:     {vm['name']}, and", reader.output().splitlines()[-1] if ended else "nothing")
    _, pid = start_sender(host)
    is_back = f"/proc/{pid}/ns/net" in [each["netns"] for each in host.ask("vm", "list")]
    print("registered after it has started again:", is_back)
    return vm["name"] == "sender" and bool(ended) and is_back


main(case)
