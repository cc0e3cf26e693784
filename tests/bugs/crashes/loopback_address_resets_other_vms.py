#!/usr/bin/python3
# Status: fixed
"""An orchestrator gives `vm add --address` all that `ip address` lists in the VM, 127.0.0.1 included. That
is accepted with no warning. When this VM crashes, the loopback connections inside the other VMs of its
tenant are reset.

Control: 127.0.0.1 is left out.
"""

from rig.namespaces import CONTROL, main


def case(rig):
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host)
    addresses = db.address if CONTROL else f"127.0.0.1,{db.address}"
    if host.ask("vm", "add", "db", "--netns", db.netns, "--address", addresses, check=False).returncode != 0:
        print("refused, which is safe")
        return True
    web.address = "127.0.0.1"
    client, _ = rig.talk(web, web)
    host.wait_for_rings()
    host.ask("vm", "remove", "db", "--crashed")
    error = client.said("error", 3)
    print("expected: web's connection to itself goes on")
    print("came:    ", error or "it goes on")
    return not error and client.is_talking()


main(case)
