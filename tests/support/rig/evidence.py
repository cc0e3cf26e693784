"""Prints what is needed to trace a failure: the stacks, sockets and logs of the processes that a test still has."""

import contextlib
import os
import secrets
import subprocess
import time
from pathlib import Path

# A test's processes are those that have inherited its value of this variable.
VARIABLE = "TEST_EVIDENCE"
PREFIX = "evidence: "
SECONDS = 20
LOG_BYTES = 6000


def new_mark():
    return {VARIABLE: secrets.token_hex(8)}


def _marked_processes():
    mark = f"{VARIABLE}={os.environ[VARIABLE]}".encode()
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if process.name != os.readlink("/proc/self") and mark in (process / "environ").read_bytes():
                yield process


def _output(*words):
    command = ["timeout", "--signal=KILL", "3", *words]
    return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, errors="replace").stdout


def _parts(process, networks):
    command = (process / "cmdline").read_text(errors="replace")
    yield f"== process {process.name}: {' '.join(command.replace(chr(0), ' ').split())[:200]}"
    if (network := os.readlink(process / "ns/net")) not in networks:
        networks.add(network)
        yield _output("nsenter", f"--net={process}/ns/net", "ss", "-tanpoieO", "exclude", "time-wait")[:20_000]
    if (process / "fd/2").is_file():
        with open(process / "fd/2", "rb") as log:
            log.seek(max(os.fstat(log.fileno()).st_size - LOG_BYTES, 0))
            lines = log.read(LOG_BYTES).decode(errors="replace").splitlines()
            yield "\n".join(f"log: {line}" for line in lines if PREFIX not in line)
    for thread in (process / "task").iterdir():
        state = (thread / "stat").read_text(errors="replace").rpartition(")")[2].split()[0]
        calls = [line.split()[-1].partition("+")[0] for line in (thread / "stack").read_text().splitlines()]
        yield f"thread {thread.name} is {state} in {' < '.join(calls)}"


def show(text):
    for line in text.splitlines():
        print(PREFIX + line, flush=True)


def print_evidence():
    if VARIABLE not in os.environ:
        return
    processes, networks, end = list(_marked_processes()), set(), time.monotonic() + SECONDS
    for process in processes:
        with contextlib.suppress(OSError):  # It may end meanwhile.
            for part in _parts(process, networks) if time.monotonic() < end else []:
                show(part)
    # These come last, since tracing a thread wakes it.
    for process in processes:
        if time.monotonic() < end:
            show(_output("eu-stack", "-n", "16", "-p", process.name))
