#!/usr/bin/python3
"""Usage: under_hook.py cases OLD_NEARWIRE | under_hook.py costs OLD_NEARWIRE PROGRAM

Compares an unpatched build's hook with this build's, on Debian's kernel in QEMU.
"""

import subprocess
import sys
from pathlib import Path
from typing import Any

import emulator
from harness import NEARWIRE, PYTHON, TEST_BIN, Lab

COSTS = """mount -t bpf bpf /sys/fs/bpf; echo no hook; $2
$0 backstop attach; echo old hook; $2; $1 backstop attach; echo new hook; $2"""


def inside(old: str) -> None:
    def show(hook: str, case: str, trial: str = "none") -> None:
        command = ["env", f"TRIAL={trial}", "timeout", "20", TEST_BIN / "unseen", case, lab.addr("vm0")]
        done = lab.run("vm1", *command, check=False)
        print(hook, trial, case, done.returncode, repr(done.stdout + done.stderr), flush=True)

    subprocess.run(["mount", "-t", "bpf", "bpf", "/sys/fs/bpf"], check=True)
    subprocess.run([old, "backstop", "attach"], check=True)
    with Lab(2, 2) as lab:
        lab.serve("vm0", 7000, TEST_BIN / "unseen", "serve")
        for case in ["dup_close", "dup_replace", "dup_exec"] * 3:
            show("old", case)
            show("old", case, "ask")
        for case in ["splice", "exec", "sendfile"] * 3:
            show("old", case)
        subprocess.run([NEARWIRE, "backstop", "attach"], check=True)
        for case in ["splice", "exec", "masked_exec", "sendfile"] * 3 + ["read", "exec_io_uring", "child"]:
            show("new", case)


if sys.argv[1] == "inside":
    inside(sys.argv[2])
elif sys.argv[1] == "cases":
    command = ["env", f"PYTHONPATH={Path(emulator.__file__).parent}", PYTHON, "-B", __file__]
    emulator.run_on_debians_kernel(*command, "inside", sys.argv[2], cores=2, in_turns=True)
else:

    class Counting(subprocess.Popen[str]):
        def __init__(self, words: list[str], **options: Any) -> None:
            super().__init__([*words, *["-icount", "shift=0"] * ("qemu-system-x86_64" in words)], **options)

    setattr(subprocess, "Popen", Counting)
    command = ["sh", "-c", COSTS, sys.argv[2], NEARWIRE, sys.argv[3]]
    emulator.run_on_debians_kernel(*command, cores=1, in_turns=True)
