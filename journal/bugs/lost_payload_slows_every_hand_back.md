# A dropped segment slowed every hand-back

**Found by.** A model tester of [the fix for a small loopback MTU](small_loopback_turns_reset_into_abort.md), which caused it.

**How it showed.** The machine had a socket map, and the VM's firewall dropped the agent's segments. A command that inherited 100 sockets took 3.2 s to start.

**Cause.** Each hand-back waited 20 ms for its segment.

**Fix.** The agent remembers such a namespace for 5 s, and refills by `send` there.

**Test.** `tests/bugs/hand_back/lost_payload_slows_every_hand_back.py`
