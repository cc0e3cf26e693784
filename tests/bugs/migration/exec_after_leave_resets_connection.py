#!/usr/bin/python3
# Status: fixed
"""After `agent leave`, a program with unread ring bytes executes one outside Nearwire, and is reset."""

import os
import sys
from pathlib import Path

script = Path(__file__).with_name("departed_vm_exec_resets_connection.py")
os.execv(script, [script, *(sys.argv[1:] or ["leave"])])
