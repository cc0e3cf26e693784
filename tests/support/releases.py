"""Builds earlier releases from the repository's history."""

import os
import shutil
import subprocess
from pathlib import Path

from harness import BUILD, skip_for_want_of, sole_use_of

RELEASE_0_4_0 = "88c8cce"
RELEASE_0_5_0 = "940fafa"
RELEASES = {"0.4.0": RELEASE_0_4_0, "0.5.0": RELEASE_0_5_0}
REPOSITORY = Path(__file__).resolve().parents[2]


def build_of(commit):
    """Returns the build folder of that commit, which is made once a build."""
    source = BUILD / "tests" / f"release-{commit}"
    with sole_use_of(source.name):
        if not source.exists():
            git = ["git", "-c", f"safe.directory={REPOSITORY}", "-C", REPOSITORY]
            archive = subprocess.run([*git, "archive", commit], capture_output=True)
            if archive.returncode != 0:
                skip_for_want_of(f"the repository's history, to build commit {commit}")
            source.mkdir()
            subprocess.run(["tar", "-xC", source], input=archive.stdout, check=True)
        if (source / "complete").exists():
            return source / "build"
        options = ["-G", "Ninja", "-DNEARWIRE_TESTS=OFF", "-DCMAKE_BUILD_TYPE=None", "-DCMAKE_CXX_FLAGS=-O1"]
        subprocess.run(["cmake", "-S", source, "-B", source / "build", *options], check=True)
        jobs = min(8, len(os.sched_getaffinity(0)))
        subprocess.run(["cmake", "--build", source / "build", "--parallel", str(jobs)], check=True)
        (source / "complete").touch()
    return source / "build"


def install(build, prefix):
    """As a package manager does: each file takes the place of the old one, which running programs keep."""

    def replace(source, target):
        Path(target).unlink(missing_ok=True)
        shutil.copy2(source, target)

    for part in "bin", "lib":
        shutil.copytree(build / part, prefix / part, copy_function=replace, dirs_exist_ok=True)
