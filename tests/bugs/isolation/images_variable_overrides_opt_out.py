#!/usr/bin/python3
# Status: fixed
# Ringless: It checks who may use the agent, and how it files their VMs, which needs no ring.
"""The operator has set `containers.by_default = false`. An image that sets NEARWIRE_ENABLED=true is put under Nearwire all
the same. The operator's own variable must still count.

`control` has images with no such variable.
"""

import json
from pathlib import Path

from rig.box import CONTROL, WRAPPER, main, run
from scenarios.tenants import Steps

YES, NO = "NEARWIRE_ENABLED=true", "NEARWIRE_ENABLED=false"
POD = {"io.kubernetes.cri.container-type": "container"}


def case(host):
    def under_podman(name, of_image, of_operator):
        files = {name: None} | {link: f"usr/{link}" for link in ("lib", "lib64")}
        run("podman", "load", "--input", host.image(f"localhost/{name}:1", files, Env=of_image))
        options = ["--rm", "-v/usr:/usr:ro", *(f"--env={each}" for each in of_operator)]
        return "nearwire" in host.podman_run(*options, image=f"localhost/{name}:1", command=["/usr/bin/ls", "/dev"]).stdout

    def write(path, document):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(json.dumps(document))

    def by_bundle(name, variables, **more):
        """It has no root folder, so the real runtime starts nothing."""
        file = host.folder / "bundle/config.json"
        write(file, {"root": {"path": "none"}, "process": {"args": ["true"], "env": variables}} | more)
        run(WRAPPER, "create", "--bundle", file.parent, name, check=False)
        return "nearwire/adopted" in file.read_text()

    def under_docker(name, of_image, of_operator):
        folder = Path("/var/lib/docker/containers", name)
        write(folder / "config.v2.json", {"Driver": "overlay2", "Image": f"sha256:{name}"})
        write(Path("/var/lib/docker/image/overlay2/imagedb/content/sha256", name), {"os": "linux", "config": {"Env": of_image}})
        return by_bundle(name, of_operator or of_image, mounts=[{"destination": "/etc/hostname", "source": f"{folder}/hostname"}])

    check, asks = Steps(), [] if CONTROL else [YES]
    host.use_podman()
    Path("/etc/nearwire/agent.toml").write_text("containers.by_default = false\n")
    for engine in under_podman, under_docker:
        check(f"{engine.__name__}, the image asks", engine("a", asks, []), False)
        check(f"{engine.__name__}, the operator asks", engine("b", [], [YES]), True)
        check(f"{engine.__name__}, against the image", engine("c", [NO], [YES]), True)
    check("an image that cannot be read", by_bundle("d", asks), False)
    check("a pod", by_bundle("e", asks, annotations=POD), False)
    return check


main(case, seconds=400)
