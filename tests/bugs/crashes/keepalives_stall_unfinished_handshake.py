#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
"""A server has taken a dead VM's address. A client connects, all that it sends after its SYN is lost for a while, and its agent is
reloaded. The agent's keepalives go on after the loss, and the server's kernel then refuses the client's bytes for seconds.
This shows on Linux 6.15 and later.

`control`: the agent is not reloaded.
"""

from scenarios.half_open import answer_after_loss
from rig.hosts import run

# The server repeats its SYN after 7 s and after 15 s, which ends the stall.
run(lambda: answer_after_loss(8, silence=1.5))
