"""A memory cgroup of a test's own."""

import contextlib
import os
import subprocess
from pathlib import Path

from harness import skip_for_want_of, wait_until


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
