"""Programs in surroundings that could upset the redirection of their calls. See surroundings.c."""

import os
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

import pytest
from emulator import run_on_debians_kernel
from harness import BUILD, TEST_BIN

EAGER = {"NEARWIRE_EAGER": "patient"}
DYNAMIC = TEST_BIN / "raw_surroundings_glibc"
STATIC = TEST_BIN / "raw_surroundings_static"
BOTH = pytest.mark.parametrize("program", [DYNAMIC, STATIC], ids=["dynamic", "static"])
CLONE, WAIT4, FACCESSAT2, MEMFD_CREATE, REBOOT, SCHED_SETAFFINITY = 56, 61, 439, 319, 169, 203


@pytest.fixture
def lab(make_lab):
    return make_lab(1, 1)


def expect_rings(lab, *command, share=0.9, **options):
    with lab.on_rings(share=share, at_least=1000):
        assert lab.run("vm0", *command, env=EAGER, **options).stdout == "passed\n"


def expect_tcp(lab, *command):
    assert lab.run("vm0", *command, env=EAGER).stdout == "passed\n"
    assert lab.totals()["shm_bytes"] == 0


def test_a_patient_program_gets_its_rings_from_a_slow_agent(lab):
    with lab.on_rings(at_least=1000):
        lab.cli("lab", "pause", "host0")
        program = lab.start("vm0", DYNAMIC, "plain", env=EAGER)
        time.sleep(0.3)
        lab.cli("lab", "resume", "host0")
        assert program.finish() == "passed\n"


@pytest.mark.parametrize("scene", ["first_socket_in_vfork_child", "code_by_mprotect", "many_forks"])
@BOTH
def test_awkward_moments(lab, program, scene):
    expect_rings(lab, program, scene)


def test_a_handler_that_interrupts_an_instruction_may_cause_it_to_move(lab):
    expect_rings(lab, DYNAMIC, "first_socket_in_handler")


def test_a_library_that_binds_to_libc_directly(lab):
    expect_rings(lab, DYNAMIC, "deeply_bound", TEST_BIN / "libraw_libc_plugin.so", "receive")


def test_an_inherited_connection_is_followed_from_the_start(make_lab):
    lab = make_lab(1, 2)
    server = lab.serve("vm0", 7300, DYNAMIC, "bequeath", 7300)
    asked = lab.run("vm1", TEST_BIN / "raw_talker_dynamic", "ask", lab.addr("vm0"), 7300)
    assert asked.stdout == "verified\n"
    assert server.finish() == "passed\n"
    assert lab.totals()["shm_bytes"] > 0  # it has changed hands, and has one holder


def test_reloading_a_library_takes_no_more_memory(lab):
    expect_rings(lab, DYNAMIC, "reloaded_library", TEST_BIN / "libraw_talker_plugin.so")


def test_the_smallest_stack_is_enough_to_load_a_library_and_to_execute(lab):
    expect_rings(lab, DYNAMIC, "small_stack", TEST_BIN / "libraw_talker_plugin.so")


@BOTH
def test_a_coroutine_with_a_small_stack_has_nothing_below_it_overwritten(lab, program):
    expect_rings(lab, program, "coroutine")


def test_nothing_is_mapped_in_a_hole_that_the_program_has_made(lab):
    expect_rings(lab, DYNAMIC, "holes")


def test_a_program_with_a_filter_of_its_own_can_still_execute_itself(lab, folder):
    program = shutil.copy(STATIC, folder)
    for user in [None, "nobody"]:
        command = [program, "filter", MEMFD_CREATE, "kill", "/proc/self/exe", "plain"]
        assert lab.run("vm0", *command, user=user).stdout == "passed\n"


def test_a_thread_that_was_not_seen_keeps_the_process_on_tcp(lab):
    expect_tcp(lab, DYNAMIC, "unseen_thread")


@BOTH
def test_a_thread_without_storage_of_its_own_loses_no_byte(lab, program):
    expect_rings(lab, program, "bare_thread", share=0.4)


def test_an_unknown_call_on_a_socket_moves_it_to_tcp(lab):
    expect_rings(lab, DYNAMIC, "unknown_call", share=0.4)
    assert lab.totals()["tcp_bytes"] >= 2000


@pytest.mark.parametrize("sanitizer", ["asan", "tsan"])
def test_sanitizers(lab, sanitizer):
    expect_rings(lab, TEST_BIN / f"raw_surroundings_{sanitizer}", "plain")


def test_valgrind_finds_no_error(lab):
    expect_tcp(lab, "valgrind", "--quiet", "--error-exitcode=7", DYNAMIC, "plain")


@BOTH
def test_memory_that_may_not_be_both_written_and_executed(lab, program):
    expect_rings(lab, *without_nearwire(DYNAMIC, "deny_write_execute"), program, "plain", plain=True)


def without_nearwire(*command, trial="yes"):
    """As a service manager or a container runtime would, it sets something up and then starts Nearwire."""
    return ["env", f"NEARWIRE_SECCOMP_TRIAL={trial}", *command, BUILD / "bin/nearwire", "run", "--"]


@BOTH
@pytest.mark.parametrize(
    "number, action", [(REBOOT, "kill"), (REBOOT, "refuse"), (SCHED_SETAFFINITY, "kill")]
)
def test_an_inherited_filter_that_nearwire_can_live_with(lab, program, number, action):
    expect_rings(lab, *without_nearwire(DYNAMIC, "filter", number, action), program, "plain", plain=True)


@BOTH
@pytest.mark.parametrize("action", ["kill", "refuse"])
def test_an_inherited_filter_against_a_call_of_nearwires(lab, program, action):
    command = [*without_nearwire(DYNAMIC, "filter", MEMFD_CREATE, action), program, "plain"]
    assert lab.run("vm0", *command, plain=True, env=EAGER).stdout == "passed\n"
    assert lab.totals()["shm_bytes"] == 0


IN_A_CONTAINER = ["unshare", "--pid", "--fork", "--mount-proc"]


@BOTH
def test_a_filter_that_covers_a_container_needs_an_assurance_too(lab, program):
    def command(trial):
        start = without_nearwire(*IN_A_CONTAINER, DYNAMIC, "filter", REBOOT, "refuse", trial=trial)
        return [*start, "sh", "-c", '"$0" plain; exit', program]

    assert lab.run("vm0", *command(""), plain=True, env=EAGER).stdout == "passed\n"
    assert lab.totals()["shm_bytes"] == 0
    expect_rings(lab, *command("yes"), plain=True)


@BOTH
@pytest.mark.parametrize("number", [CLONE, WAIT4])
@pytest.mark.parametrize("where", ["on the host", "in a container", "after an assurance"])
def test_an_inherited_filter_that_kills_for_making_a_child(lab, program, number, where):
    deadly = [DYNAMIC, "filter", number, "kill"]
    start = {
        "on the host": without_nearwire(*deadly, trial=""),
        "in a container": without_nearwire(*IN_A_CONTAINER, *deadly, trial="no"),
        "after an assurance": [*without_nearwire(DYNAMIC, "filter", REBOOT, "kill"), *deadly],
    }[where]
    assert lab.run("vm0", *start, program, "plain", plain=True, env=EAGER).stdout == "passed\n"


def test_an_inherited_filter_that_allows_only_the_programs_own_calls(lab):
    trace = lab.run("vm0", "strace", "--syscall-number", DYNAMIC, "plain", plain=True).stderr
    numbers = set(re.findall(r"^\[ *(\d+)\]", trace, re.M))
    assert 10 < len(numbers) < 40
    expect_tcp(lab, DYNAMIC, "allow_only", ",".join(numbers), DYNAMIC, "plain")


@BOTH
@pytest.mark.parametrize("then", [[], [DYNAMIC, "plain"], [STATIC, "plain"]])
def test_a_filter_that_the_program_installs(lab, program, then):
    expect_tcp(lab, program, "filter", MEMFD_CREATE, "kill", *then)


@BOTH
def test_a_filter_in_a_vfork_child_is_the_childs_alone(lab, program):
    expect_rings(lab, program, "filter_in_vfork_child", FACCESSAT2, "kill", "/bin/busybox", "true")


@pytest.mark.parametrize("user", [None, "nobody"])
def test_proc_self_exe_outlives_the_files_name(lab, folder, user):
    own = folder / "own"
    own.mkdir()
    program, other = shutil.copy(STATIC, own), shutil.copy("/bin/false", own)
    shutil.chown(own, user or "root")
    expect_rings(lab, program, "replaced", program, other, user=user, share=0.4)


@BOTH
def test_a_process_with_no_ring_takes_under_a_mebibyte(lab, program):
    """Of address space, and of private memory."""
    ours, plain = (lab.run("vm0", program, "footprint", plain=way).stdout.split() for way in [False, True])
    added = [int(with_it) - int(without) for with_it, without in zip(ours, plain)]
    assert len(added) == 2 and max(added) < 1024, added


PROFILE = "profile own {} flags=(attach_disconnected) {{ file, network, unix, signal, ptrace, }}"


def test_a_program_keeps_its_apparmor_profile():
    """It takes a kernel of its own, so that this machine's policy stays as it is."""
    selection = [__file__, "-k", "under_emulation"]
    assert run_on_debians_kernel(sys.executable, "-B", "-m", "pytest", "-q", *selection) == 0


@pytest.mark.skipif(not Path("/session").exists(), reason="for the emulated machine only")
def test_apparmor_under_emulation(lab, folder):
    confined, free = shutil.copy(STATIC, folder / "confined"), shutil.copy(STATIC, folder / "free")
    subprocess.run(["mount", "-t", "securityfs", "none", "/sys/kernel/security"], check=True)
    subprocess.run(["apparmor_parser", "--replace"], input=PROFILE.format(confined), text=True, check=True)
    assert lab.run("vm0", confined, "label", env=EAGER).stdout == "own (enforce)\npassed\n"
    with lab.on_rings(at_least=1000):
        assert lab.run("vm0", free, "label", env=EAGER).stdout == "unconfined\npassed\n"


# Runs a command as a user whose lists are in the folder `lists`, and who has none of root's.
WITH_OWN_LISTS = """
usual=/tmp/nearwire-sites-$(id -u nobody); install -d -o nobody lists "$usual"; mount --bind lists "$usual"
mkdir -p /var/cache/nearwire/sites; mount -t tmpfs none /var/cache/nearwire/sites
exec strace -o trace -e pread64 setpriv --reuid nobody --regid nogroup --clear-groups "$@"
"""


class TestSavedLists:
    @pytest.fixture
    def run(self, lab, folder):
        """Gives a function that starts a program, and tells whether it read libc's headers for a search."""
        program = shutil.copy(DYNAMIC, folder)

        def searches_libc():
            expect_rings(lab, "unshare", "-m", "sh", "-ec", WITH_OWN_LISTS, "-", program, "plain", cwd=folder)
            return r"\177ELF\2\1\1\3" in (folder / "trace").read_text()

        return searches_libc

    def test_a_second_start_does_not_search(self, run):
        assert run() and not run()

    @pytest.mark.parametrize("fault", ["cut", "changed", "foreign", "open to all"])
    def test_a_bad_list_is_replaced(self, run, folder, fault):
        assert run()
        saved = max(folder.glob("lists/*"), key=lambda path: path.stat().st_size)
        contents = saved.read_bytes()
        if fault == "cut":
            saved.write_bytes(contents[:-8])
        elif fault == "changed":
            saved.write_bytes(contents[:-8] + contents[-16:-8])
        elif fault == "foreign":
            os.chown(saved, 1, 1)
        else:
            saved.chmod(0o666)
        assert run() and not run()
