# CLONE_PIDFD could not have the guest's descriptors

**Found by.** A model, while writing the manual of an earlier release. Another wrote the script.

**How it showed.** At the limit it gave `EMFILE` six descriptors early.

**Cause.** As for [an ioctl](ioctl_lacks_the_guests_descriptors.md).

**Fix.** Room for one descriptor is made before each child.

**Test.** `tests/bugs/descriptors/clone_lacks_the_guests_descriptors.py`.
