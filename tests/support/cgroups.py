"""Cgroups of a test's own."""

import contextlib
import os
import secrets
import subprocess
import time
from pathlib import Path

from harness import NEARWIRE, skip_for_want_of, wait_until


@contextlib.contextmanager
def memory_cgroup(limit):
    """Yields its folder, and the name of the file that says how much it uses."""
    root, limit_file, usage_file = Path("/sys/fs/cgroup/memory"), "limit_in_bytes", "usage_in_bytes"
    if not root.is_dir():
        root, limit_file, usage_file = Path("/sys/fs/cgroup"), "max", "current"
        with contextlib.suppress(OSError):
            (root / "cgroup.subtree_control").write_text("+memory")
    else:
        lines = Path("/proc/self/cgroup").read_text().splitlines()
        own = root / next(line.split(":/", 1)[1] for line in lines if ":memory:" in line)
        root = own if own.is_dir() else root
    group = root / f"nearwire-test-{os.getpid()}"
    try:
        group.mkdir()
        (group / f"memory.{limit_file}").write_text(str(limit))
    except OSError:
        skip_for_want_of("a memory cgroup")
    try:
        yield group, f"memory.{usage_file}"
    finally:
        wait_until(lambda: subprocess.run(["rmdir", group]).returncode == 0, "the cgroup to be empty")


@contextlib.contextmanager
def cgroup_with_tickets():
    """Yields its folder. Its processes have tickets, as all do on a host that has the package."""
    mounts = [line.split() for line in Path("/proc/self/mounts").read_text(errors="replace").splitlines()]
    root = next(Path(mount[1]) for mount in mounts if mount[2] == "cgroup2")
    group = root / f"nearwire-tickets-{secrets.token_hex(4)}"
    group.mkdir()
    try:
        subprocess.run([NEARWIRE, "tickets", "attach", "--cgroup", group])  # an earlier release cannot
        yield group
    finally:
        (group / "cgroup.kill").write_text("1")
        deadline = time.monotonic() + 10
        # A process that is stuck in the kernel leaves the folder behind, and fails no test.
        while group.exists() and time.monotonic() < deadline:
            try:
                for folder, _, _ in os.walk(group, topdown=False):
                    os.rmdir(folder)
            except OSError:
                time.sleep(0.02)
