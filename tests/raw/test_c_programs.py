"""Static C programs, their children, and dynamic programs with system calls of their own."""

import json
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
from harness import TEST_BIN
from other_libcs import new_busybox, new_musl

PORT = 7300
BUSYBOX = "/bin/busybox"  # static
RAW_FOR_ALL = {"NEARWIRE_FRONT_END": "raw"}


def talker(kind):
    return TEST_BIN / f"raw_talker_{kind}"


def talk_on_rings(lab):
    return lab.on_rings(at_least=36_000_000)


def ask(lab):
    return ["ask", lab.addr("vm0"), PORT]


@pytest.mark.parametrize("kind", ["glibc", "pie", "musl", "musl_dynamic"])
def test_static_and_musl_programs_use_rings_without_root(lab, folder, kind):
    program = shutil.copy(talker(kind), folder)
    lab.serve("vm0", PORT, program, "serve", PORT, user="nobody")
    with talk_on_rings(lab):
        assert lab.run("vm1", program, *ask(lab), user="nobody").stdout == "verified\n"


def test_a_program_on_debian_13s_musl_uses_rings(lab, folder):
    program, source = folder / "talker", Path(__file__).with_name("talker.c")
    linker = f"-Wl,--dynamic-linker={new_musl()}"
    subprocess.run(["musl-gcc", "-O2", source, linker, "-o", program], check=True)
    lab.serve("vm0", PORT, program, "serve", PORT)
    with talk_on_rings(lab):
        assert lab.run("vm1", program, "spawn", program, *ask(lab)).stdout == "verified\n"


def test_debian_13s_static_busybox_uses_rings(lab):
    lab.serve("vm0", PORT, new_busybox(), "nc", "-ll", "-p", PORT, "-e", new_busybox(), "cat")
    with lab.on_rings(at_least=1_000_000):
        assert lab.run("vm1", talker("dynamic"), *ask(lab)).stdout == "verified\n"


def test_a_program_gets_the_executable_stack_that_it_asks_for(lab):
    server = lab.serve("vm0", PORT, talker("execstack"), "serve", PORT)
    with talk_on_rings(lab):
        lab.run("vm1", talker("execstack"), *ask(lab))
    mappings = [line.split() for line in Path(f"/proc/{server.pid}/maps").read_text().splitlines()]
    assert [mapping[1] for mapping in mappings if mapping[-1] == "[stack]"] == ["rwxp"]


def test_a_program_in_dev_shm_uses_rings(lab):
    lab.serve("vm0", PORT, talker("dynamic"), "serve", PORT)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder, talk_on_rings(lab):
        lab.run("vm1", shutil.copy(talker("musl"), folder), *ask(lab))


def test_a_scripts_static_interpreter_keeps_its_children_on_rings(lab, folder):
    """The shape of a container's entry point."""
    script = folder / "start"
    script.write_text(f"#!{BUSYBOX} sh\nexec {talker('musl_dynamic')} \"$@\"\n")
    script.chmod(0o755)
    lab.serve("vm0", PORT, talker("dynamic"), "serve", PORT)
    for parent in [[], [talker("dynamic"), "spawn"], [talker("musl"), "vfork"]]:
        with talk_on_rings(lab):
            lab.run("vm1", *parent, script, *ask(lab))


@pytest.mark.parametrize("line", ["{0} sh", " \t{0}\t sh \t", "{0}", "{0} sh -e", "", "{0} " + "s" * 300])
def test_a_script_starts_as_without_nearwire(lab, folder, line):
    script = folder / "script"
    facts = "cat /proc/$$/cmdline /proc/$$/comm; echo $0 $# $NEARWIRE_SCRIPT $NEARWIRE_PROGRAM"
    script.write_text(f"#!{line.format(BUSYBOX)}\n{facts}\n")
    script.chmod(0o755)
    ours, plain = (lab.run("vm0", script, "a b", "", check=False, plain=plain) for plain in [False, True])
    assert (ours.returncode, ours.stdout, ours.stderr) == (plain.returncode, plain.stdout, plain.stderr)


@pytest.mark.parametrize("parent", ["glibc", "musl", "dynamic"])
def test_children_get_the_right_front_end(lab, parent):
    lab.serve("vm0", PORT, talker("dynamic"), "serve", PORT)
    for way in ["fork", "vfork", "spawn"]:
        for child in ["musl", "dynamic"]:
            with talk_on_rings(lab):
                lab.run("vm1", talker(parent), way, talker(child), *ask(lab))


def test_a_call_that_cannot_be_redirected_keeps_a_program_on_tcp(lab):
    lab.serve("vm0", PORT, talker("dynamic"), "serve", PORT)
    client = lab.start("vm1", talker("cramped"), *ask(lab), stdin=subprocess.PIPE)
    client.wait_for_output("verified", timeout=120)
    [connection] = json.loads(lab.cli("ss", "--json", "vm1").stdout)
    client.finish()
    assert connection["path"] == "tcp" and "cannot be redirected" in connection["reason"]
    assert lab.totals()["shm_bytes"] == 0


@pytest.mark.parametrize("kind", ["inline", "late"])
def test_calls_outside_libc_use_rings(lab, kind):
    """The program, or a library that it loads half-way through, reads with an instruction of its own."""
    lab.serve("vm0", PORT, talker("dynamic"), "serve", PORT)
    with talk_on_rings(lab):
        assert lab.run("vm1", talker(kind), *ask(lab)).stdout == "verified\n"


def test_the_loader_can_be_chosen_for_a_dynamic_program(lab):
    lab.serve("vm0", PORT, talker("inline"), "serve", PORT, env=RAW_FOR_ALL)
    with talk_on_rings(lab):
        lab.run("vm1", talker("inline"), *ask(lab), env=RAW_FOR_ALL)


def test_exec_fails_and_gains_privilege_as_without_nearwire(lab, folder):
    forbidden = folder / "forbidden"
    shutil.copyfile(talker("musl"), forbidden)
    refused = lab.run("vm0", "env", forbidden, check=False)
    assert refused.returncode == 126 and "Permission denied" in refused.stderr

    privileged = folder / "privileged"
    shutil.copy(talker("musl"), privileged)
    shutil.chown(privileged, "daemon")
    privileged.chmod(0o4755)
    command = ["vm0", privileged, "fork", "id", "-un"]
    assert lab.run(*command, user="nobody").stdout == lab.run(*command, user="nobody", plain=True).stdout
