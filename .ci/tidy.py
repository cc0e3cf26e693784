#!/usr/bin/python3 -B
"""Usage: tidy.py DATABASE OPTION... FILE

Runs clang-tidy on the file, unless it has passed before with the same text, headers, settings and options.
"""

import hashlib
import json
import os
import shlex
import subprocess
import sys
from pathlib import Path

PASSES = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "nearwire/tidy"


def what_it_reads(entry: dict[str, str]) -> bytes:
    """The file with its headers written in. Comments and macros stay, since checks read those too."""
    _, *words = shlex.split(entry["command"])
    command = ["clang", *words, "-w", "-Qunused-arguments", "-E", "-frewrite-includes", "-o", "-"]
    return entry["command"].encode() + subprocess.check_output(command, cwd=entry["directory"])


def main(database: str, *arguments: str) -> int:
    tidy = ["clang-tidy", "-p", database, *arguments]
    source = str(Path(arguments[-1]).resolve())
    listing = json.loads(Path(database, "compile_commands.json").read_text())
    if not (entries := [entry for entry in listing if entry["file"] == source]):
        return subprocess.call(tidy)
    settings = [subprocess.check_output([*tidy, option]) for option in ("--version", "--dump-config")]
    everything = b"\0".join([shlex.join(arguments).encode(), *settings, *map(what_it_reads, entries)])
    record = PASSES / hashlib.sha256(everything.replace(os.getcwdb(), b"")).hexdigest()
    if record.exists():
        return 0
    if (status := subprocess.call(tidy)) == 0:
        PASSES.mkdir(parents=True, exist_ok=True)
        record.touch()
    return status


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
