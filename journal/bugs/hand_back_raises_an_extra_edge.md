# A hand-back raises an extra edge

**Found by.** A model, while writing the manual of an earlier release.

**How it showed.** Bytes that had been reported are reported once more, with the true mask.

**Cause.** Disconnecting and refilling the kernel's socket wakes its watchers.

**Fix.** None, and the bug is open. Release 0.2.0 tried to hide the edge, with 150 lines that still failed in a busy set. The kernel cannot
say whether bytes also came meanwhile, so dropping an edge risks a hang.

**Test.** `tests/bugs/hand_back/hand_back_raises_an_extra_edge.py`.
