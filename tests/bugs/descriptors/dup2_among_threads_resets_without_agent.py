#!/usr/bin/python3
# Status: open
# Fault: With no agent, a connection with unread ring bytes is reset if a process with threads puts it in another file's place with `dup2`.
# Harm: reset
# Rank: 49
# Why: Another thread's call on that number could read past the unread bytes.
"""With no agent, a server with threads puts its connection in the place of another file. The connection is reset.

`control` leaves the agent running.
"""

from scenarios.idle_helpers import loses_request
from rig.pair import run

run(lambda: loses_request("background(lambda: time.sleep(60)); os.dup2(c.fileno(), os.open('/dev/null', 0))"))
