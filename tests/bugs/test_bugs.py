"""Runs the script of each bug that has been found. journal/bugs has an entry of the same name for each.

A script drives the product through its commands. It exits with 0 if the product is right, 1 if the bug shows,
and 2 if it could not be set up. The argument `control` leaves the trigger out.

A line `# Open:` marks a bug that is not fixed, whose script must show it. `# Open, now and then:` is for a
bug that does not show in every run. A failed set-up or a time-out is a failure in either case.
"""

import os
import re
import secrets
import shutil
import subprocess
from pathlib import Path

import pytest
from harness import BUILD, NEARWIRE, Process, sole_use_of
from releases import RELEASE_0_2_0, RELEASE_0_3_0, build_of

HERE = Path(__file__).resolve().parent
SECONDS = 600


class BugShows(Exception):
    pass


def scripts():
    for script in sorted(HERE.glob("*/*.*")):
        if os.access(script, os.X_OK):
            mark = re.search(r"^# Open(, now and then)?: (.*)", script.read_text(), re.MULTILINE)
            marks = [pytest.mark.xfail(reason=mark[2], strict=not mark[1], raises=BugShows)] if mark else []
            yield pytest.param(script, id=str(script.relative_to(HERE)), marks=marks)


@pytest.mark.parametrize("script", scripts())
def test_bug(script, folder):
    variables = {
        "NEARWIRE": str(NEARWIRE),
        "NEARWIRE_LAB": f"b{secrets.token_hex(3)}",
        "PYTHONDONTWRITEBYTECODE": "1",
        "PYTHONPATH": str(HERE.parent / "support"),
    }
    if "needs_old=True" in script.read_text():
        variables["OLD"] = str(build_of(RELEASE_0_2_0) / "bin/nearwire")
    if "needs_0_3_0=True" in script.read_text():
        variables["OLD"] = str(build_of(RELEASE_0_3_0) / "bin/nearwire")
    if "Systemd(" in script.read_text():
        with sole_use_of("install_manifest"):
            subprocess.run(["cmake", "--install", BUILD, "--prefix", folder / "usr"], check=True)
        variables["NEARWIRE"] = str(folder / "usr/bin/nearwire")
    # Some of a script's programs run as other users, who may be unable to read the repository.
    copy = shutil.copytree(script.parent, folder / "scripts") / script.name
    process = Process([copy], env=os.environ | variables, cwd=folder)
    try:
        status = process.wait(SECONDS)
    finally:
        process.kill_group()
        print(process.output())
        leftovers = [NEARWIRE, "lab", "down"]
        subprocess.run(leftovers, env=os.environ | variables, capture_output=True, timeout=60)
    if status == 1:
        raise BugShows(script.name)
    assert status == 0, "the script could not be set up"
