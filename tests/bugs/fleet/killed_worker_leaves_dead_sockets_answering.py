#!/usr/bin/python3
# Open, now and then: the worker must die while it is resetting the dead VM's sockets.
"""As reload_after_crash_leaves_sockets_answering.py, but the worker is killed."""

import os
import sys

script = os.path.join(os.path.dirname(__file__), "reload_after_crash_leaves_sockets_answering.py")
os.execv(script, [script, "kill", *sys.argv[1:]])
