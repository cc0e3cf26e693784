# A hand-back raises an extra edge

**Found by.** A model, while writing the manual of an earlier release.

**How it showed.** Bytes that had been reported are reported once more, with the true mask.

**Cause.** Disconnecting and refilling the kernel's socket wakes its watchers.

**Fix.** None, and the bug is open. Release 0.2.0 tried to hide the edge, with 150 lines that still failed in a busy set. The kernel cannot
say whether bytes also came meanwhile, so dropping an edge risks a hang.

**A second attempt.** We noted the kernel's count of received bytes at the hand-back, and dropped a watch's next edge if that count had not moved. The script passed.
But a watch that also asks for `EPOLLOUT` still got the extra edge, and the true edge that lowering `SO_RCVLOWAT` raises was lost. A lost edge is a hang, so we did not keep it.

**Test.** `tests/bugs/hand_back/hand_back_raises_an_extra_edge.py`.
