# A non-blocking read waited for a stopped holder

**Found by.** A model, which read it in the code. Release 0.3.0 does not have it after a fork.

**How it showed.** A child was stopped as it read a socket's saved bytes. Its parent's read slept until the child ran again, whatever its flags,
its timeout or its signals.

**Cause.** Holders take turns on saved bytes by an exclusive lock, and a read waited for that in the kernel.

**Fix.** A read only tries the lock, for about 0.1 s the first time. It then gives `EAGAIN` and raises a new edge, or waits as a read does for
bytes. It cannot take the bytes, since the stopped holder may have copied them already. A claim with no lock would need a counter that all
holders share, and one that has taken or unwrapped the socket shares only its locks.

**Test.** `tests/bugs/passing/read_waits_for_stopped_holder.py`.
