#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""A container joins a second network while the state folder's disk is full, and then leaves its first. Its connection on
the second network is reset.

`control` does not fill the disk.
"""

import json
import time

from scenarios import like_docker
from rig.box import CONTROL, NEARWIRE, PLUGIN, PYTHON, Process, main, run
from scenarios.traffic import ASK, ECHO


def tell_plugin(command, container, interface, address):
    network = {"cniVersion": "1.0.0", "name": interface, "tenant": "shop"}
    network["prevResult"] = {"ips": [{"address": f"{address}/24"}]}
    variables = {"COMMAND": command, "CONTAINERID": container, "IFNAME": interface, "NETNS": f"/run/netns/{container}"}
    run(PLUGIN, input=json.dumps(network), env={f"CNI_{key}": value for key, value in variables.items()})


def case(host):
    run("sh", "-ec", "mkdir -p /run/nearwire/agent; mount -t tmpfs -o size=4m tmpfs /run/nearwire/agent")
    run("sh", "-ec", like_docker.SWITCH + "; ip netns add db; ip netns add web")
    host.start_agent()
    like_docker.plug("web", "/run/netns/web", "10.9.0.1")
    tell_plugin("ADD", "web", "eth0", "10.9.0.1")
    run("sh", "-ec", "ip -n db link add eth1 up type veth; ip -n db address add 10.7.0.2/24 dev eth1")
    tell_plugin("ADD", "db", "eth1", "10.7.0.2")
    CONTROL or run("cp", "/dev/zero", "/run/nearwire/agent/filler", check=False)
    like_docker.plug("db", "/run/netns/db", "10.9.0.2")
    tell_plugin("ADD", "db", "eth0", "10.9.0.2")

    Process("ip", "netns", "exec", "db", NEARWIRE, "run", "--", *PYTHON, ECHO).expect("listening")
    ask = ASK.replace("/shared", str(host.shared))
    web = Process("ip", "netns", "exec", "web", NEARWIRE, "run", "--", *PYTHON, ask, "10.9.0.2", "web")
    web.expect("connected")
    time.sleep(1)
    tell_plugin("DEL", "db", "eth1", "10.7.0.2")
    run("ip", "-n", "db", "link", "delete", "eth1")
    time.sleep(3)
    print("expected: connected\ncame:    ", web.output().splitlines()[-1], host.vms())
    return "ended" not in web.output()


main(case)
