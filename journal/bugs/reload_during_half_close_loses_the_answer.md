# A reload during a half-close lost the answer

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** The agent was reloaded while a half-closed request was unread. The server read it, wrote 3 MB and exited, and its client
got 130 KB and a reset.

**Cause.** The new agent set reset-on-close for the sealed ring with unread bytes. The guest took that off only once both rings were sealed.

**Fix.** `shutdown` ends both rings, so no slot has just one sealed. See [the journal of endings](../how-connections-end.md).

**Test.** `tests/bugs/sockets/reload_during_half_close_loses_the_answer.py`.
