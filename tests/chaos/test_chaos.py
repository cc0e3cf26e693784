"""A short chaos run, with every kind of fault, must keep every promise."""

import json
import os
import re
import secrets
import subprocess

from harness import NEARWIRE, TEST_BIN


def chaos(*options):
    environment = os.environ | {"NEARWIRE_LAB": f"t{secrets.token_hex(4)}"}
    argv = [str(word) for word in (NEARWIRE, "lab", "chaos", *options)]
    return subprocess.run(argv, env=environment, capture_output=True, text=True)


def fault_kinds():
    return re.findall(r"--(\S+)-rate", chaos("--help").stdout.partition("Faults a minute")[2])


def figures_of_a_clean_run(folder, *options):
    done = chaos("--seed", 1, "--record", folder, "--json", *options)
    assert done.stdout, done.stderr
    verdict = json.loads(done.stdout)
    assert not verdict["breaches"], "\n".join(
        f"{b['what']}\n{b['details']}" for b in verdict["breaches"][:10]
    )
    assert done.returncode == 0
    return verdict["figures"]


def test_every_promise_holds(folder):
    small = ["--hosts", 3, "--vms", 4, "--calls", 2, "--larkspur-connections", 200, "--larkspur-rate", 50]
    faults = ["--seconds", 20, "--migration-rate", 240, "--full-disk-rate", 6]
    figures = figures_of_a_clean_run(folder, "--go-stream", TEST_BIN / "chaos-stream-go", *small, *faults)
    assert figures["faults.migration"] + figures["faults.pause"] >= 70 and figures["faults.vm-crash"] >= 8
    assert figures["crash_partners"] > 0 and figures["connections_completed"] > 50
    assert figures["bulk_bytes_due_on_rings"] > 0 and figures["hand_overs"] > 0
    assert [kind for kind in fault_kinds() if f"faults.{kind}" not in figures] == []
    assert figures["most_rlimits_lowered"] == 4 and figures["most_bytes_under_a_memory_limit"] > 0
    assert any("No space left" in log.read_text() for log in (folder / "logs").glob("host*.log"))


def test_a_record_is_never_overwritten(folder):
    (folder / "old.timeline").touch()
    done = chaos("--record", folder)
    assert done.returncode == 1 and "is not empty" in done.stderr
