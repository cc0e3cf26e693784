# A holder in a sibling namespace lost bytes

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A program passed its connection to a sibling in another network namespace, kept its copy, and went back to rings. The
sibling read a clean EOF and none of the 1,000 bytes before it.

**Cause.** The agent's search for other holders looked at the VM's processes, their descendants and the offerer's ancestors, but not at
those ancestors' other children. Finding nobody counted as being alone.

**Fix.** A socket that has gone through `exec`, been passed or been taken stays on TCP for good, in every holder, and the search is gone.
See [the design](../changing-hands.md).

**Test.** `tests/bugs/passing/holder_in_other_namespace_is_missed.py`.
