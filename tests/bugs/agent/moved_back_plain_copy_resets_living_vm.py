#!/usr/bin/python3
# Status: fixed
"""As moved_back_backup_resets_living_vm.py, with a copy that does not keep the files' times."""

import os
import sys

script = os.path.join(os.path.dirname(__file__), "moved_back_backup_resets_living_vm.py")
os.execv(script, [script, "plain", *sys.argv[1:]])
