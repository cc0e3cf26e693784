#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""A container is on two CNI networks, each with the plugin chained. ADD succeeds for both, even with
`required`, but only one address is registered. On the other network its connections stay on TCP, and when
the container is killed its partner there gets no error.

`control` leaves the plugin out, so that the wrapper alone registers the container.
"""

import json
import os
import time
from pathlib import Path

from rig.box import CONTROL, PYTHON, main, run, until
from scenarios.traffic import READER


SENDER = """
import socket, threading
def send(peer):
    while True:
        peer.sendall(bytes(65536))
listener = socket.create_server(("", 7000))
while True:
    threading.Thread(target=send, args=[listener.accept()[0]]).start()
"""


NETWORKS = {"front": "10.31.0", "back": "10.32.0"}


def case(host):
    for name, prefix in NETWORKS.items():
        ipam = {"type": "host-local", "ranges": [[{"subnet": f"{prefix}.0/24"}]]}
        plugins = [{"type": "bridge", "bridge": name, "isGateway": True, "ipam": ipam}]
        plugins += [{"type": "nearwire", "tenant": "shop", "required": True}] * (not CONTROL)
        Path(f"/etc/cni/net.d/{name}.conflist").write_text(
            json.dumps({"cniVersion": "0.4.0", "name": name, "plugins": plugins})
        )
    host.use_podman("cni")
    host.start_agent()
    host.podman_run("-d", "--name=sender", "--network=front,back", command=[*PYTHON, SENDER])
    for name, prefix in NETWORKS.items():
        host.podman_run("-d", f"--name={name}", f"--network={name}", command=[*PYTHON, READER, f"{prefix}.2"])
        host.await_log(name, "connected")
    time.sleep(1)
    print("registered:", host.vms())
    # The sender's FIN must stay behind unsent bytes for as long as podman takes to remove its links.
    run("podman", "kill", "--signal=STOP", *NETWORKS)
    run("podman", "kill", "sender")
    until(lambda: len(os.listdir("/run/netns")) == len(NETWORKS), "podman to remove the namespace", 60)
    run("podman", "kill", "--signal=CONT", *NETWORKS)
    until(lambda: all("ended" in host.logs(name) for name in NETWORKS), "", 30, fatal=False)
    came = {
        name: host.logs(name).splitlines()[-1].replace("connected", "nothing in 30 s") for name in NETWORKS
    }
    print("expected: an error on both networks\ncame:    ", came)
    return all("Errno" in line for line in came.values())


main(case)
