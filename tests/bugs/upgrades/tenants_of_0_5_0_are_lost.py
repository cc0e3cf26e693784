#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""Release 0.5.0 wrote STORED. Its VMs start again under this release, and each must get what 0.5.0 would have given it.
The agent finds the text in its copy after a reboot, or among the records of this boot. A second reboot must lose nothing.

`control` leaves out the records.
"""

import json
import shutil
from pathlib import Path

from rig.box import CONTROL, NEARWIRE, main, run, until
from scenarios.reused_ids import Containers
from scenarios.tenants import Steps, kind_of

# Never write this anew with a later agent.
STORED = r"""{"boot":"28e23151-8e06-423b-93bc-ab16214d87fb\n","grants":[
{"aliases":["a"],"given":"host-28e231518e06423b93bcab16214d87fb","has_stopped":false,"holders":["/run/containerd/runc/default:a","/run/containerd/runc/default:debug"],"is_hosts":false,"name":"a","noted":1325859472603,"stamp":1799548499588578,"tenant":"red"},
{"aliases":["b"],"given":"host-28e231518e06423b93bcab16214d87fb","has_stopped":false,"holders":["/run/containerd/runc/default:b"],"is_hosts":false,"name":"b","noted":1326104451815,"stamp":1799548499833555,"tenant":"blue"},
{"aliases":["c"],"given":"host-28e231518e06423b93bcab16214d87fb","has_stopped":false,"holders":["/run/containerd/runc/default:cccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccc"],"is_hosts":false,"name":"c","noted":1326282361906,"stamp":1799548500011462,"tenant":"green"},
{"aliases":[],"given":"","has_stopped":false,"holders":[],"is_hosts":true,"name":"host","noted":1326315464723,"stamp":1799548500044570,"tenant":"white"},
{"aliases":[],"given":"","has_stopped":false,"holders":[],"is_hosts":false,"name":"plain","noted":1326292023047,"stamp":1799548500021127,"tenant":"black"},
{"aliases":[],"given":"","has_stopped":true,"holders":[],"is_hosts":false,"name":"stopped","noted":1326308933018,"stamp":1799548500030937,"tenant":"grey"}]}"""
# It wrote this for two containers that asked for the name web, of which the first was given red.
REPLICAS = r"""{"boot":"28e23151-8e06-423b-93bc-ab16214d87fb\n","grants":[
{"aliases":["web"],"given":"host-28e231518e06423b93bcab16214d87fb","has_stopped":false,"holders":["/run/containerd/runc/default:aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa"],"is_hosts":false,"name":"web","noted":4278930622153,"stamp":1799551452659727,"tenant":"red"},
{"aliases":[],"given":"host-28e231518e06423b93bcab16214d87fb","has_stopped":false,"holders":["/run/containerd/runc/default:bbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbb"],"is_hosts":false,"name":"","noted":4278930637907,"stamp":0,"tenant":"host-28e231518e06423b93bcab16214d87fb"}]}"""
COPY, RECORDS = Path("/var/lib/nearwire/tenants.json"), Path("/run/nearwire/agent/state.json")
EXPECTED = {"a": "red", "b": "blue", "c": "green", "debug": "default", "plain": "black", "stopped": "alone", "host": "white"}


def case(host):
    def reboot(file=None, text=""):
        host.stop_agent()
        shutil.rmtree("/run/nearwire")
        if file:
            COPY.unlink(missing_ok=True), file.parent.mkdir(parents=True, exist_ok=True), file.write_text(text)
        host.start_agent()

    def start_all(step):
        for name in "a", "b", "debug":
            containers.start(name, name)
        run(*host.ctr_words("c" * 64, "-d", "--null-io", "--with-ns=network:/run/netns/c", "--annotation=nearwire/name=c",
                            command=["sleep", "600"]))
        for name in "plain", "stopped":
            run(NEARWIRE, "vm", "add", name, f"--netns=/run/netns/{name}")
        run(NEARWIRE, "vm", "add", "host", "--netns=/proc/1/ns/net", "--address=10.2.0.1")
        check(step, {name: kind_of(tenant) for name, tenant in containers.tenants().items()}, EXPECTED)
        for name in "a", "b", "debug", "c" * 64:
            containers.delete(name)
        until(lambda: COPY.exists() and "vm/plain" in COPY.read_text(), "the converted copy", 60)

    check, containers = Steps(), Containers(host, "a", "b", "c", "debug", "plain", "stopped")
    reboot(COPY, STORED), start_all("from the copy")
    reboot(), start_all("after another reboot")
    if not CONTROL:
        boot = Path("/proc/sys/kernel/random/boot_id").read_text()
        reboot(RECORDS, json.dumps(json.loads(STORED) | {"boot": boot, "version": 1, "saved": 1, "has_orders": True}))
        start_all("from the records")
    reboot(COPY, REPLICAS)
    for name in "a", "b", "c":
        run(*host.ctr_words(name * 64, "-d", "--null-io", f"--with-ns=network:/run/netns/{name}", "--annotation=nearwire/name=web",
                            command=["sleep", "600"]))
    kinds = {name: kind_of(tenant) for name, tenant in containers.tenants().items()}
    check("a replica and a newcomer", kinds, {"web": "red", "web-2": "default", "web-3": "alone"})
    return check


main(case, seconds=400)
