"""Debian's Go and the newest from conda-forge."""

import os
import subprocess

from harness import BUILD, conda_program

TOOLCHAINS = ["debian", "newest"]
WORK = BUILD / "tests" / "go"


def go(toolchain, *args, cgo=False):
    """Runs the go command, and returns what it prints."""
    env = {"CGO_ENABLED": str(int(cgo)), "CC": "gcc", "GOCACHE": str(WORK / "cache"), "GOFLAGS": ""}
    command = ["/usr/bin/go" if toolchain == "debian" else conda_program("go", "go-nocgo"), *args]
    return subprocess.check_output(command, env=os.environ | env, text=True).strip()
