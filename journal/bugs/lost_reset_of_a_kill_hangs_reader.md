# One lost packet left a killed program's reader waiting for ever

**Found by.** Two models, as testers of the stream and of field conditions.

**How it showed.** A server was killed, and one packet was lost. Its client still waited after 208 s. Behind a rate limit with a short queue, over half of 600 clients did.

**Cause.** During a run a socket resets on close. So a kill sends one reset, where TCP repeats its FIN until that is acknowledged.

**Fix.** The agent has the surviving socket send a probe after 0.2 s and then each second, until it has closed. The dead program's kernel answers with another reset. [The agent first judges the death](../endings.md), so that this one reads as an end of file.

**Options that failed.** We did not try to drop the reset on close. A FIN would then pass a ring's bytes, and any holder that we had not foreseen would read a clean end too early.

**Test.** `tests/bugs/sockets/lost_reset_of_a_kill_hangs_reader.py`, and `ONE_PACKET` in `tests/model/recall.pml`.
