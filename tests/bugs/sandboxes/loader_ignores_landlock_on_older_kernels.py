#!/usr/bin/python3
# Status: open
# Fault: Before Linux 6.8, and with neither AppArmor nor SELinux, a Landlock sandbox that lets a folder be read but not executed does not stop a Go or static program there. The kernel gives `EACCES`, and Nearwire's loader runs it.
# Harm: results
# Rank: 64
# Why: Those kernels check the right only in an exec that they carry out.
# Needs: debian-kernel
# Boot: apparmor=0
"""The case of loader_runs_program_that_landlock_forbids.py, on Debian's kernel."""

import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).with_name("loader_runs_program_that_landlock_forbids.py")))
