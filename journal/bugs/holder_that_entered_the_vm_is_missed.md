# A holder that entered the VM lost bytes

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A worker that had lived in another VM entered this one with `setns` and was passed a connection. The sender went back to
rings, and the worker read EOF without the bytes before it.

**Cause.** To save time, the search for holders never again asked a process that had stayed in another VM for a second.

**Fix.** A socket that has gone through `exec`, been passed or been taken stays on TCP for good, in every holder, and the search is gone.
See [the design](../changing-hands.md).

**Test.** `tests/bugs/passing/holder_that_entered_the_vm_is_missed.py`.
