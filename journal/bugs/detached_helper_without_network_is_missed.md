# A detached helper in its own namespace lost bytes

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A helper started by `setsid -f unshare -n` inherited a connection. Its parent's copy went back to rings, and the helper
read EOF without the bytes before it.

**Cause.** The helper was neither in the VM nor any longer a descendant of a process there, so the search did not find it.

**Fix.** A socket that has gone through `exec`, been passed or been taken stays on TCP for good, in every holder, and the search is gone.
See [the design](../changing-hands.md).

**Test.** `tests/bugs/passing/detached_helper_without_network_is_missed.py`.
