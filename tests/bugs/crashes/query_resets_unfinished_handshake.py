#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""A server has taken a dead VM's address. A client connects, and all that it sends after its SYN is lost for a while.
Its agent is reloaded and asks the server's, which finds no socket yet. The connection is reset.

`control`: the agent is not reloaded.
"""

from scenarios.half_open import answer_after_loss
from rig.hosts import run

run(lambda: answer_after_loss(5, silence=0))
