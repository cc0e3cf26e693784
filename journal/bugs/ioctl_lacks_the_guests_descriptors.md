# An ioctl could not have the guest's descriptors

**Found by.** A model, while writing the manual of an earlier release. Another wrote the script.

**How it showed.** At the limit it gave `EMFILE` seven descriptors early.

**Cause.** Other calls are made again once the guest has given its descriptors up. Nothing says that a failed ioctl may be repeated.

**Fix.** Room is made first. Where the guest's descriptors lie near the limit, an ioctl on any file but a TCP socket costs one `fcntl`,
which asks whether the highest number is taken.

**Test.** `tests/bugs/descriptors/ioctl_lacks_the_guests_descriptors.py`.
