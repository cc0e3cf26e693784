"""Debian's Go and the newest from conda-forge."""

import functools
import os
import shutil
import subprocess

from harness import BUILD, skip_for_want_of

TOOLCHAINS = ["debian", "newest"]
WORK = BUILD / "tests" / "go"


@functools.cache
def go_command(toolchain):
    if toolchain == "debian":
        return "/usr/bin/go"
    prefix = WORK / "conda"
    if not (prefix / "bin" / "go").exists():
        if not shutil.which("micromamba"):
            skip_for_want_of("micromamba, to install the newest Go from conda-forge")
        create = ["micromamba", "create", "--yes", "--quiet", "--prefix", prefix]
        subprocess.run([*create, "-c", "conda-forge", "go-nocgo"], check=True)
    return prefix / "bin" / "go"


def go(toolchain, *args, cgo=False):
    """Runs the go command, and returns what it prints."""
    env = {"CGO_ENABLED": str(int(cgo)), "CC": "gcc", "GOCACHE": str(WORK / "cache"), "GOFLAGS": ""}
    command = [go_command(toolchain), *args]
    return subprocess.check_output(command, env=os.environ | env, text=True).strip()
