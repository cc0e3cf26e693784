#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""Podman gives a container its image's annotations, and the runtime takes them for the operator's. So an image chooses
its tenant and name, passes for a pod, or keeps the operator's tenant from taking effect.

`control` has images with no annotation or variable.
"""

import hashlib
import json

from rig.box import CONTROL, main, run, tar_of
from scenarios.tenants import Steps, podman_network


def load(host, name, annotations, field="annotations", variables=()):
    files = {"oci-layout": b'{"imageLayoutVersion":"1.0.0"}'}

    def blob(kind, content):
        content = content if isinstance(content, bytes) else json.dumps(content).encode()
        digest = hashlib.sha256(content).hexdigest()
        files[f"blobs/sha256/{digest}"] = content
        return {"mediaType": f"application/vnd.oci.image.{kind}", "digest": f"sha256:{digest}", "size": len(content)}

    layer = blob("layer.v1.tar", tar_of({name: None} | {link: f"usr/{link}" for link in ("lib", "lib64")}))
    config = {"architecture": "amd64", "os": "linux", "rootfs": {"type": "layers", "diff_ids": [layer["digest"]]}}
    config["config"] = {"Env": [] if CONTROL else list(variables)}
    manifest = {"schemaVersion": 2, "config": blob("config.v1+json", config), "layers": [layer]}
    entry = blob("manifest.v1+json", manifest | {field: {} if CONTROL else annotations})
    entry["annotations"] = {"org.opencontainers.image.ref.name": f"localhost/{name}:1"}
    files["index.json"] = json.dumps({"schemaVersion": 2, "manifests": [entry]}).encode()
    (host.folder / "image.tar").write_bytes(tar_of(files))
    run("podman", "load", "--input", host.folder / "image.tar")


def case(host):
    def start(name, *annotations):
        """Returns the name and tenant of each new VM."""
        before = host.vms()
        options = [f"--name={name}", "--network=shop", *(f"--annotation=nearwire/{each}" for each in annotations)]
        host.podman_run("-d", "-v/usr:/usr:ro", *options, image=f"localhost/{name}:1", command=["/usr/bin/sleep", "600"])
        return [(vm["name"], vm["tenant"]) for vm in host.ask("vm", "list") if vm["name"] not in before]

    check = Steps()
    podman_network("shop", 1)
    host.use_podman("cni")
    host.start_agent()
    load(host, "a", {"nearwire/tenant": "red", "nearwire/name": "free"})
    load(host, "b", {"nearwire/tenant": "red", "nerdctl/name": "free"}, field="Annotations")
    [(a, tenant_of_a)], [(b, tenant_of_b)] = start("a"), start("b")
    check("names", [a, b], ["a", "b"])
    check("tenants of their own", len({tenant_of_a, tenant_of_b} - {"red", "shop"}), 0 if CONTROL else 2)
    if not CONTROL:
        check("which hear of the same crashes", [tenant_of_a[:8], tenant_of_a[:24]], ["unknown-", tenant_of_b[:24]])
    load(host, "c", {"io.kubernetes.cri.container-type": "sandbox", "nearwire/tenant": "red"})
    check("as a pod", start("c", "tenant=blue", "name=db"), [("db", "blue")])
    load(host, "d", {}, variables=["NEARWIRE_ENABLED=false"])
    check("opted out", start("d", "tenant=blue"), [("d", "blue")])
    return check


main(case, seconds=400)
