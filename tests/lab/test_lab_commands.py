"""The lab's commands, as a user meets them."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from harness import NEARWIRE, PYTHON, Lab, wait_until
from lab_helpers import in_background, listing, pings, refusal, serve_echo


def traces_of(lab):
    mounts = Path("/proc/self/mounts").read_text(errors="replace").splitlines()
    cgroup2 = next(line.split()[1] for line in mounts if line.split()[2] == "cgroup2")
    paths = [Path("/run/nearwire/labs", lab.name), Path(cgroup2, f"nearwire-lab-{lab.name}")]
    return [path for path in paths if path.exists()] + [line for line in mounts if lab.name in line]


@pytest.fixture
def unbuilt():
    """A lab that is not up."""
    lab = Lab()
    yield lab
    lab.cli("lab", "down")


def test_exec_becomes_the_program(lab, folder):
    script = """import os, sys
print(os.getpid(), os.getcwd(), os.environ["WORD"], sys.argv[1:], input())
sys.exit(7)"""
    for plain in (True, False):
        program = lab.start("vm1", PYTHON, "-c", script, "[a,b]", "--json", "", plain=plain, cwd=folder,
                            env={"WORD": "kept"}, stdin=subprocess.PIPE)
        program.communicate("typed\n", timeout=30)
        assert program.returncode == 7
        assert program.output() == f"{program.pid} {folder} kept ['[a,b]', '--json', ''] typed\n"
    assert "libnearwire" in lab.run("vm0", "cat", "/proc/self/maps", user="nobody").stdout
    assert "libnearwire" not in lab.run("vm0", "cat", "/proc/self/maps", plain=True).stdout
    nested = [NEARWIRE, "lab", "exec", "--plain", "vm1", "--", "cat", "/proc/self/maps"]
    maps = lab.run("vm0", *nested, env={"LD_PRELOAD": "libanl.so.1"}).stdout
    assert "libnearwire" not in maps and "libanl" in maps
    assert lab.run("vm0", "no-such-program", plain=True, check=False).returncode == 127


@pytest.mark.parametrize("ipv6", [False, True])
def test_the_first_datagram_after_a_move_arrives(make_lab, ipv6):
    lab = make_lab(3, 1)
    serve_echo(lab, "vm0")
    address = lab.addr("vm0", ipv6)
    for host in ["host1", "host2", "host0", "host2", "host2"]:
        lab.migrate("vm0", host)
        assert [pings(lab, vm, "vm0", ipv6=ipv6) for vm in ("vm0", "vm1", "vm2")] == [1, 1, 1]
        assert (listing(lab)["vm0"]["host"], lab.addr("vm0", ipv6)) == (host, address)


def test_migrations_overlap(lab):
    serve_echo(lab, "vm0")
    moves = [in_background(lab, "lab", "migrate", vm, host, *flags) for vm in ("vm0", "vm1", "vm2")
             for host in ("host0", "host1") for flags in ([], ["--freeze-first"], ["--blackout-ms", 20])]
    for move in moves:
        move.finish()
    assert {part["state"] for part in listing(lab).values()} == {"running"}
    assert pings(lab, "vm1", "vm0") == 1


def test_a_blackout_is_part_of_the_pause(lab):
    report = json.loads(lab.cli("lab", "migrate", "vm0", "host1", "--blackout-ms", 300, "--json").stdout)
    assert (report["from"], report["to"]) == ("host0", "host1")
    assert report["pause_ms"] >= 300 + report["copy_ms"] + report["nearwire_ms"]


def test_evacuation_spreads_the_vms(make_lab):
    lab = make_lab(3, 4)
    lab.cli("lab", "evacuate", "host1")
    hosts = [part["host"] for part in listing(lab).values() if "host" in part]
    assert [hosts.count(host) for host in lab.hosts] == [6, 0, 6]


def test_a_vm_stops_in_order_and_starts_as_a_new_incarnation(lab):
    before = listing(lab)["vm0"]
    polite = lab.start("vm0", "sh", "-c", "echo ready; exec sleep 1000", plain=True)
    deaf = lab.start("vm0", "sh", "-c", "trap '' TERM; echo ready; exec sleep 1000", plain=True)
    polite.wait_for_output("ready")
    deaf.wait_for_output("ready")
    lab.cli("lab", "stop", "vm0")
    assert (polite.wait(30), deaf.wait(30)) == (-signal.SIGTERM, -signal.SIGKILL)
    for command in ("exec vm0 -- true", "migrate vm0 host1", "stop vm0", "crash vm0"):
        assert "vm0 has stopped" in refusal(lab, "lab", *command.split())

    lab.cli("lab", "start", "vm0", "--host", "host1")
    after = listing(lab)["vm0"]
    assert (after["address"], after["host"]) == (before["address"], "host1")
    assert after["incarnation"] > before["incarnation"]
    serve_echo(lab, "vm0")
    assert pings(lab, "vm1", "vm0") == 1


@pytest.mark.parametrize("command, message", [
    ("up", "is already up"),
    ("addr vm4", "no VM named 'vm4': this lab has vm0 to vm3"),
    ("migrate vm0 host2", "no host named 'host2'"),
    ("migrate host0 vm0", "no VM named 'host0'"),
    ("migrate vm0 host1 --blackout-ms -1", "--blackout-ms"),
    ("start vm0", "vm0 is already running"),
    ("loss host0 101", "from 0 to 100"),
    ("exec vm0", "COMMAND"),
])
def test_a_bad_command_is_explained_and_harms_nothing(lab, command, message):
    before = listing(lab)
    assert message in refusal(lab, "lab", *command.split())
    assert listing(lab) == before


@pytest.mark.parametrize("command, message", [
    ("addr vm0", "is not up"),
    ("up --hosts 0", "--hosts must be from 1 to"),
    ("up --vms 5000", "--vms must be from 1 to"),
    ("up --hosts 250 --vms 1000", "too many"),
    ("up --machines 192.0.2.1,name", "'name' is not an IPv4 address"),
    ("up --budget plenty", "plenty"),
])
def test_a_lab_that_cannot_be_built_leaves_nothing(unbuilt, command, message):
    assert message in refusal(unbuilt, "lab", *command.split())
    assert traces_of(unbuilt) == []


def test_a_bad_name_is_refused(unbuilt):
    assert "cannot name a lab" in refusal(unbuilt, "lab", "addr", "vm0", env={"NEARWIRE_LAB": "a/b"})


def test_an_ordinary_user_is_told_to_use_sudo(unbuilt):
    with open(NEARWIRE, "rb") as program:  # by descriptor, as the checkout may be closed to that user
        done = subprocess.run([f"/proc/self/fd/{program.fileno()}", "lab", "up"], env=unbuilt.env, user=65534,
                              pass_fds=[program.fileno()], capture_output=True, text=True)
    assert done.returncode == 1 and "sudo" in done.stderr


def test_a_half_built_lab_is_named_and_cleared(unbuilt):
    building = in_background(unbuilt, "lab", "up", "--hosts", 4, "--vms", 30)
    wait_until(Path(f"/run/nearwire/labs/{unbuilt.name}/netns/vm0").exists, "the first VM")
    building.kill()
    building.wait()
    assert "half built" in refusal(unbuilt, "lab", "up")
    assert "half built" in refusal(unbuilt, "lab", "exec", "vm0", "--", "true")
    unbuilt.cli("lab", "down")
    assert traces_of(unbuilt) == []


def test_down_ends_everything(unbuilt):
    links = sorted(os.listdir("/sys/class/net"))
    unbuilt.cli("lab", "up")
    programs = [serve_echo(unbuilt, vm) for vm in ("vm0", "vm1")]
    unbuilt.cli("lab", "pause", "vm1")
    unbuilt.cli("lab", "pause", "host1")
    move = in_background(unbuilt, "lab", "migrate", "vm0", "host1", "--blackout-ms", 600_000)
    wait_until(lambda: listing(unbuilt)["vm0"]["state"] == "migrating", "the migration")
    time.sleep(0.1)
    assert sorted(os.listdir("/sys/class/net")) == links

    unbuilt.cli("lab", "down")
    assert [program.wait(30) for program in programs] == [-signal.SIGKILL] * 2
    assert move.wait(30) == 1
    assert traces_of(unbuilt) == []
