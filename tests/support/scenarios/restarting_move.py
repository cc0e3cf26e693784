"""Moves a container by podman's export and import, with no CRIU: the dump kills it, and the restore starts it anew."""

import shutil
from pathlib import Path

from rig.box import WRAPPER, run

RUNC = """#!/usr/bin/python3 -S
import os, sys
words = sys.argv[1:]
if "--image-path" in words and "checkpoint" in words:
    os.makedirs(images := words[words.index("--image-path") + 1], exist_ok=True)
    open(f"{images}/inventory.img", "w").close()
    words[words.index("checkpoint"):-1] = ["delete", "--force"]
elif "--image-path" in words:
    for option in "--image-path", "--work-path":
        del words[words.index(option):words.index(option) + 2]
    words = ["run" if word == "restore" else word for word in words if word != "--file-locks"]
os.execv("/opt/real/runc", ["runc", *words])
"""


def podman(*words):
    return run("podman", "--runtime", WRAPPER, *words).stdout


def prepare(host):
    run("install", "-D", shutil.which("runc"), "/opt/real/runc")
    Path("/opt/real/stand-in").write_text(RUNC)
    Path("/opt/real/stand-in").chmod(0o755)
    run("mount", "--bind", "/opt/real/stand-in", shutil.which("runc"))
    host.use_podman()
    host.start_agent()


def export(host, name):
    podman("container", "checkpoint", "--compress=none", "--export", host.folder / "moving.tar", name)
    podman("rm", name)


def restore(host):
    podman("container", "restore", "--import", host.folder / "moving.tar")


def tenants(host):
    return [vm["tenant"] for vm in host.ask("vm", "list")]
