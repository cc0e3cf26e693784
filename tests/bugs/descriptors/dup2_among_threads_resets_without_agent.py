#!/usr/bin/python3
# Status: fixed
"""With no agent, a server with threads puts its connection in the place of another file. The connection is reset.

`control` leaves the agent running.
"""

from scenarios.idle_helpers import loses_request
from rig.pair import run

run(lambda: loses_request("background(lambda: time.sleep(60)); os.dup2(c.fileno(), os.open('/dev/null', 0))"))
