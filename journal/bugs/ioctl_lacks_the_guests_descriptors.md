# An ioctl cannot have the guest's descriptors

**Found by.** A model, while writing the manual of an earlier release.

**How it showed.** At the limit it gave `EMFILE` seven descriptors early. `CLONE_PIDFD` does too.

**Cause.** Other calls are made again once the guest has given its descriptors up.

**Fix.** None, and the bug is open. Nothing says which ioctls make descriptors, or that a failed one may be repeated. Making room before
each would cost three system calls wherever the limit is 1,024.

**Test.** `tests/bugs/threads/ioctl_lacks_the_guests_descriptors.py`.
