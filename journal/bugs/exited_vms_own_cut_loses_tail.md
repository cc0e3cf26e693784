# A cut of an exited VM's own link lost its last bytes

**Found by.** A model, as tester. It was a stated limit, and release 0.5.0 has it too.

**How it showed.** A server wrote 2 MB, closed and exited, and its VM's process ended with it. The VM was then off the network for a few seconds. The reader got part of the bytes and `ECONNRESET`, where plain TCP delivers all.

**Cause.** The VM's host gave it up after 1.4 s with no answer to a ping. On the network it looks just like a VM that is killed and then fenced, whose partners are promised an error within 2 s.

**Fix.** The difference is in how its programs ended. A guest says in its mailbox that it exits with 0, and the agent notes for each VM when a session last ended with that word and without it.
A VM is not given up for its silence if it has answered since its end, a program succeeded in the 10 s before that end, and none has ended otherwise since then.
Its partners then wait until its kernel gives up, for three minutes at most. A deleted link or `vm remove --crashed` ends the wait.

**Options that we did not take.**

| Option | Why not |
|---|---|
| The exit status of `--pid` | Before Linux 6.15 only its parent learns it. And an orchestrator may kill that process once the VM's programs have finished |
| Wait for every VM that has answered since its end | One that is killed and then fenced would give its errors minutes late |
| Wait for a VM that has never answered | A server outside Nearwire may have crashed with it, beside a job that had just succeeded |

**What is left.** The bytes are still lost, with an error, if the cut has begun before the VM ends, or if the VM's programs fail or are ended by a signal.
If a server outside Nearwire is killed with its VM just after a program under Nearwire has succeeded, and the VM is fenced later, the error is late.

**A test that changed.** The last server of `exit_in_other_long_cuts_loses_tail` exited with 0 and was then cut off, and its reader had to get an error. That is this bug. It is now killed, and the limit is the same.

**Test.** `tests/bugs/crashes/exited_vms_own_cut_loses_tail.py`
