"""A short chaos run, with every kind of fault, must keep every promise."""

import json
import os
import secrets
import subprocess

from harness import NEARWIRE, TEST_BIN


def chaos(*options):
    environment = os.environ | {"NEARWIRE_LAB": f"t{secrets.token_hex(4)}"}
    argv = [str(word) for word in (NEARWIRE, "lab", "chaos", *options)]
    return subprocess.run(argv, env=environment, capture_output=True, text=True)


def test_every_promise_holds(folder):
    small = ["--hosts", 3, "--vms", 4, "--calls", 2, "--larkspur-connections", 200, "--larkspur-rate", 50]
    faults = ["--seconds", 20, "--migration-rate", 240]
    done = chaos(
        "--seed",
        1,
        "--record",
        folder,
        "--json",
        "--go-stream",
        TEST_BIN / "chaos-stream-go",
        *small,
        *faults,
    )
    assert done.stdout, done.stderr
    verdict = json.loads(done.stdout)
    assert not verdict["breaches"], "\n".join(
        f"{b['what']}\n{b['details']}" for b in verdict["breaches"][:10]
    )
    assert done.returncode == 0
    figures = verdict["figures"]
    assert figures["faults.migration"] + figures["faults.pause"] >= 70 and figures["faults.vm-crash"] >= 8
    assert figures["crash_partners"] > 0 and figures["connections_completed"] > 50
    assert figures["bulk_bytes_due_on_rings"] > 0


def test_a_record_is_never_overwritten(folder):
    (folder / "old.timeline").touch()
    done = chaos("--record", folder)
    assert done.returncode == 1 and "is not empty" in done.stderr
