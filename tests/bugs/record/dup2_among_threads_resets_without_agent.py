#!/usr/bin/python3
# Open: another thread's call on that number could read past the unread bytes.
"""With no agent, a server with threads puts its connection in the place of another file. The connection is reset.

`control` leaves the agent running.
"""

from idle_helpers import loses_request
from pair import run

run(lambda: loses_request("background(lambda: time.sleep(60)); os.dup2(c.fileno(), os.open('/dev/null', 0))"))
