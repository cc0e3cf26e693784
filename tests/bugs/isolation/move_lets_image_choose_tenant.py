#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""An image names a tenant, which is ignored. Its container moves to a host whose copy of the image lacks the annotation,
as after `podman save`. There it is in that tenant.

`control` leaves the annotation in the image.
"""

import json
from pathlib import Path

from rig.box import CONTROL, main
from scenarios.restarting_move import export, prepare, restore, tenants


def case(host):
    prepare(host)
    [manifest] = Path("/var/lib/containers/storage").glob("*-images/*/manifest")
    plain = manifest.read_text()
    manifest.write_text(json.dumps(json.loads(plain) | {"annotations": {"nearwire/tenant": "bank"}}))
    host.podman_run("-d", "--name=db", "--annotation=nearwire/tenant=bank", command=["sleep", "600"])
    assert tenants(host) != ["bank"]
    export(host, "db")
    CONTROL or manifest.write_text(plain)
    restore(host)
    [tenant] = tenants(host)
    print("expected: a tenant of its own\ncame:    ", tenant)
    return tenant != "bank"


main(case, seconds=500)
