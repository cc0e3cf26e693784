#!/usr/bin/python3 -B
"""Usage: run.py NAME [ARGUMENT...]

Runs a bug's script as its header asks, and succeeds if the outcome is the one that the header expects.
With an argument, such as `control`, the product must be right.
"""

import os
import secrets
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import headers

SUPPORT = headers.HERE.parent / "support"
sys.path.insert(0, str(SUPPORT))

from cgroups import cgroup_with_tickets  # noqa: E402
from emulator import run_on_debians_kernel  # noqa: E402
from harness import BUILD, NEARWIRE, Process, raise_descriptor_limit, sole_use_of  # noqa: E402
from releases import RELEASES, build_of  # noqa: E402
from rig.evidence import VARIABLE, new_mark, print_evidence  # noqa: E402
from rig.verdict import BUG_SHOWS, MISSED, NO_RINGS, RIGHT  # noqa: E402

MOST_MISSES = 15
WITNESS = [sys.executable, "-S", str(headers.HERE / "ring_witness.py")]


def variables_for(script, folder):
    variables = {
        "NEARWIRE": str(NEARWIRE),
        "NEARWIRE_LAB": f"b{secrets.token_hex(3)}",
        "PYTHONDONTWRITEBYTECODE": "1",
        "PYTHONPATH": str(SUPPORT),
    }
    if VARIABLE in os.environ:
        variables[VARIABLE] = os.environ[VARIABLE]
    if script.release:
        variables["OLD"] = str(build_of(RELEASES[script.release]) / "bin/nearwire")
    if "installed" in script.needs:
        with sole_use_of("install_manifest"):
            subprocess.run(["cmake", "--install", BUILD, "--prefix", folder / "usr"], check=True)
        variables["NEARWIRE"] = str(folder / "usr/bin/nearwire")
    return variables


def run_here(script, command, variables):
    with cgroup_with_tickets() as group:
        return run_in(group, script, command, variables)


def run_in(group, script, command, variables):
    def enter():
        (group / "cgroup.procs").write_text("0")

    process = Process(command, env=os.environ | variables, preexec_fn=enter)
    try:
        return process.wait(script.seconds)
    except subprocess.TimeoutExpired:
        print_evidence()
        raise
    finally:
        process.kill_group()
        print(process.output(), flush=True)
        subprocess.run([NEARWIRE, "lab", "down"], env=os.environ | variables, capture_output=True, timeout=60)


def run_emulated(script, command, variables):
    command = ["sh", "-c", '"$NEARWIRE" tickets attach; exec "$@"', "-", *command]
    if "backstop" in script.needs:
        attach = 'mount -t bpf bpf /sys/fs/bpf; "$NEARWIRE" backstop attach; exec "$@"'
        command = ["sh", "-c", attach, "-", *command]
    command = ["prlimit", "--nofile=4096:", "env", *map("=".join, variables.items()), *command]
    cores = {"cores": max(script.cores, 2), "in_turns": script.cores == 1}
    return run_on_debians_kernel(*command, timeout=script.seconds, boot_options=script.boot, **cores)


def run(script, arguments, needs_rings):
    """Returns the script's exit status."""
    with tempfile.TemporaryDirectory(prefix="nearwire-test-", ignore_cleanup_errors=True) as name:
        folder = Path(name)
        folder.chmod(0o1777)
        os.chdir(folder)
        # Some of a script's programs run as other users, who may be unable to read the repository.
        copy = shutil.copytree(script.path.parent, folder / "scripts")
        for package in "rig", "scenarios":
            shutil.copytree(SUPPORT / package, copy / package)
        runner = run_emulated if "debian-kernel" in script.needs else run_here
        command = [*WITNESS * needs_rings, copy / script.path.name, *arguments]
        return runner(script, command, variables_for(script, folder))


def run_until_triggered(*how):
    statuses = (run(*how) for _ in range(MOST_MISSES))
    return next((status for status in statuses if status != MISSED), MISSED)


def version(text):
    return [int(number) for number in text.split(".")[:2]]


def main(name, *arguments):
    [path] = headers.paths(name) or sys.exit(f"no script is called {name}")
    script = headers.read(path)
    is_kernel_spared = script.since and version(os.uname().release) < version(script.since)
    must_show = script.is_open and not arguments and not is_kernel_spared
    if not must_show:
        os.environ.update(new_mark())
    runs = 1 if arguments else script.runs
    needs_rings = not (script.is_open or arguments or script.ringless)
    for attempt in range(max(script.tries, 1) if must_show else runs):
        status = run_until_triggered(script, arguments, needs_rings)
        if status == NO_RINGS:
            return "no ring carried a byte, so it has shown nothing. See `Ringless` in tests/bugs/README.md"
        if status not in (RIGHT, BUG_SHOWS):
            return f"the script reached no verdict: it ended with {status}"
        if status == BUG_SHOWS:
            return print(f"the open bug shows, in try {attempt + 1}") if must_show else "the bug shows"
    return "the bug is marked as open, but does not show" if must_show else None


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    raise_descriptor_limit()
    sys.exit(main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
