# A socket that was passed during an agent's restart failed in its receiver

**Found by.** A model, as an independent tester of the changes since 0.3.0. That release has it too.

**How it showed.** The agent was killed, and before its successor ran, a socket with unread ring bytes was passed to a program outside
Nearwire. That got a wrapper, and read `ECONNRESET`.

**Cause.** The sender guessed from the socket pair's maker that the receiver had a guest, and then hardly waited for the agent.

**Fix.** The guess is gone. Passing always waits 5 s for an agent before it uses a wrapper, so with no agent at all it takes that long.

**Test.** `tests/bugs/passing/passing_during_restart_resets_receiver.py`.
As first written it killed the supervisor, so that no successor came. It now kills the worker: that fails 3 of 3 runs before the fix, and none of 3 after.
