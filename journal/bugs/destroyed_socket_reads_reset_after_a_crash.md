# ss -K gives ECONNRESET in a VM that has seen a crash

**Found by.** A model, while writing the manual of an earlier release.

**How it showed.** The call fails, but not with `ECONNABORTED`.

**Cause.** The agent ends a dead peer's connections by the same request, and the guest turns that error into a reset if the VM has the crash
mark.

**Fix.** None, and the bug is open. The two leave the same socket behind, and the agent cannot mark each of thousands within the time that
it has.

**Test.** `tests/bugs/sockets/destroyed_socket_reads_reset_after_a_crash.py`.

**A later look,** by reasoning only. A mark for each peer's address would still be wrong once that VM has restarted, which is the usual case. A question to the agent for each socket would make the promised `ECONNRESET` depend on its answering.

**An attempt.** We had the agent raise the mark's counter at every batch of resets. The guest noted when it first saw each count, and gave `ECONNABORTED` if the socket had heard from its peer since then.
The script passed, but only because its process had met the crash. A process that started afterwards still read `ECONNRESET`. It would have to read the counter before each connection, which is a file in `/proc`, so we did not keep it.
