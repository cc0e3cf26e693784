#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
"""The fleet's port is changed host by host, and each old endpoint stays in the fleet as a host."""

import os
import sys
from pathlib import Path

script = Path(__file__).with_name("joining_a_fleet_leaves_ghost_host.py")
os.execv(script, [script, *(sys.argv[1:] or ["port"])])
