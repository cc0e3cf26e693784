# A worker that was killed just after a VM's exit cost that VM's last bytes

**Found by.** A model tester of release 0.4.0.

**How it showed.** A server exited on 2 MB while its reader lost packets for 0.7 s, and its host's worker was killed just then. The reader got about 120 KB and `ECONNRESET`.

**Cause.** Only the worker that sees an end looks at what the VM has left. Its successor answered that it did not know, and the reader's host then waited 0.1 s in place of 1.1 s.
Since 0.4.0 the store has come to say that a VM is delivering, but only once that VM has answered a ping. So the tester's script passed, and a kill before the first answer still lost the bytes.

**Fix.** A new worker takes it that bytes remain for every VM that ended on its host in the last 2 s. The first worker says the same until it has looked.

**Cost.** If the worker is replaced just after a real crash, the partners' errors can take 1.2 s in place of 0.2 s. A partner that is paused then gets its error about 1.3 s after the pause.

**Test.** `tests/bugs/crashes/exit_beside_killed_worker_loses_tail.py`
