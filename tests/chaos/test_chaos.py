"""A short chaos run, with every kind of fault, must keep every promise."""

import collections
import json
import os
import re
import secrets
import subprocess

from harness import BUILD, NEARWIRE, TEST_BIN

# A writer does not wait long for its pool to grow, so a few streams' first bursts may take TCP.
MOST_EARLY_SPILLS = 5
# Agents take this folder to be in memory, and write to it while they judge. It may be on a busy disk.
IN_MEMORY = 'mount --mkdir -t tmpfs -o mode=755 live /run/nearwire/live && exec "$@"'


def chaos(*options):
    environment = os.environ | {"NEARWIRE_LAB": f"t{secrets.token_hex(4)}"}
    argv = [str(word) for word in (NEARWIRE, "lab", "chaos", *options)]
    argv = ["unshare", "--mount", "--propagation", "slave", "sh", "-c", IN_MEMORY, "sh", *argv]
    return subprocess.run(argv, env=environment, capture_output=True, text=True)


def fault_kinds():
    return re.findall(r"--(\S+)-rate", chaos("--help").stdout.partition("Faults a minute")[2])


def verdict_of(done):
    assert done.stdout, done.stderr
    verdict = json.loads(done.stdout)
    assert done.returncode == (1 if verdict["breaches"] else 0)
    return verdict["figures"], verdict["breaches"]


def described(breaches):
    return "\n".join(f"{breach['what']}\n{breach['details']}" for breach in breaches[:10])


def breaches_but_for_first_bursts(folder):
    checker = [BUILD / "lib/nearwire/chaos-check", "--json", "--first-bursts-mib", "5", folder]
    return verdict_of(subprocess.run(checker, capture_output=True, text=True))[1]


def agents_descriptors(folder):
    """A line for each host, which counts its agent's descriptors by kind."""
    listings = sorted((folder / "logs").glob("*.descriptors"))
    kinds = [re.sub(r".*/|\d+", "", listing.read_text()).splitlines() for listing in listings]
    return "".join(f"\n{dict(collections.Counter(each))}" for each in kinds)


def run_and_judge(folder):
    small = ["--hosts", 3, "--vms", 4, "--calls", 2, "--larkspur-connections", 200, "--larkspur-rate", 50]
    faults = ["--seconds", 20, "--migration-rate", 240, "--full-disk-rate", 6]
    run = ["--seed", 1, "--record", folder, "--json", "--go-stream", TEST_BIN / "chaos-stream-go"]
    figures, breaches = verdict_of(chaos(*run, *small, *faults))
    others = breaches_but_for_first_bursts(folder)
    assert not others, described(others) + agents_descriptors(folder)
    assert figures["faults.migration"] + figures["faults.pause"] >= 70 and figures["faults.vm-crash"] >= 8
    assert figures["crash_partners"] > 0 and figures["connections_completed"] > 50
    assert figures["hand_overs"] > 0
    assert [kind for kind in fault_kinds() if f"faults.{kind}" not in figures] == []
    assert figures["most_rlimits_lowered"] == 4 and figures["most_bytes_under_a_memory_limit"] > 0
    assert any("No space left" in log.read_text() for log in (folder / "logs").glob("host*.log"))
    assert len(breaches) <= MOST_EARLY_SPILLS, described(breaches)
    return figures


def test_every_promise_holds(folder):
    # A run has only a few bulk streams, and its faults may hit them all. It must keep its promises even so.
    assert any(run_and_judge(folder / str(run))["bulk_bytes_due_on_rings"] > 0 for run in range(3))


def test_a_record_is_never_overwritten(folder):
    (folder / "old.timeline").touch()
    done = chaos("--record", folder)
    assert done.returncode == 1 and "is not empty" in done.stderr
