"""Starts commands, and talks to them by lines."""

import os
import select
import subprocess
import sys

NW = os.environ["NEARWIRE"]
CONTROL = sys.argv[1:] == ["control"]
started = []


def run(*words, **options):
    return subprocess.run(
        list(map(str, words)), check=True, stdout=subprocess.PIPE, text=True, timeout=60, **options
    ).stdout


def hear(child, seconds=30):
    return (
        child.stdout.readline().decode().strip()
        if select.select([child.stdout], [], [], seconds)[0]
        else "SILENT"
    )


def tell(child, text=""):
    child.stdin.write(text.encode() + b"\n")
