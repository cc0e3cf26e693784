#!/usr/bin/python3
# Status: open
# Fault: A crashed VM whose programs live on keeps its connections if the agent's worker is killed while it resets them.
# Harm: delay
# Rank: 81
# Why: The worker must die while it is resetting the dead VM's sockets.
# Tries: 30
"""As reload_after_crash_leaves_sockets_answering.py, but the worker is killed."""

import os
import sys

script = os.path.join(os.path.dirname(__file__), "reload_after_crash_leaves_sockets_answering.py")
os.execv(script, [script, "kill", *sys.argv[1:]])
