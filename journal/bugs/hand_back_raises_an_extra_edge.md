# A hand-back raises an extra edge

**Found by.** A model, while writing the manual of an earlier release.

**How it showed.** Bytes that had been reported are reported once more, with the true mask.

**Cause.** Disconnecting and refilling the kernel's socket wakes its watchers.

**A first attempt.** Release 0.2.0 tried to hide the edge, with 150 lines that still failed in a busy set. The kernel cannot
say whether bytes also came meanwhile, so dropping an edge risks a hang.

**A second attempt.** We noted the kernel's count of received bytes at the hand-back, and dropped a watch's next edge if that count had not moved. The script passed.
But a watch that also asks for `EPOLLOUT` still got the extra edge, and the true edge that lowering `SO_RCVLOWAT` raises was lost. A lost edge is a hang, so we did not keep it.

**Fix.** With [the recall](../recall.md) every migration raised that edge, so we tried again (`src/guest/socket/echo.hpp`). A watch stays the guest's until the kernel has next spoken for it, and drops that edge only if nothing else could have raised it.

| Another cause | How it is ruled out |
|---|---|
| New bytes | The kernel has counted just the recalled ones |
| The program missed the bytes on their way | All had arrived when the guest first met the frozen ring |
| Room | This watch has reported room, and the socket has sent nothing over TCP since |
| `SO_RCVLOWAT`, `shutdown`, `epoll_ctl` | The guest sees those calls |
| Another process | Neither the socket nor the set is shared |

Where one of those cannot be shown, the extra edge stays, with a true mask.

**A wrong first version.** It took a watch to know of the bytes unless the ring showed otherwise. A Go client then stalled twice in a test with migrations, on a machine under heavy load, beside another change. We did not trace that, but reading found three ways to lose a true edge:
a socket that left its slot before the peer's run was over, a review of the watch just after the recall, and a stale report of room. Each now counts as a reason to keep the edge.
An extra edge is harmless and a lost one is a hang, so a process with several threads now keeps every edge.

A second reader went through the rule for one thread, and found one more way. A restore begins the kernel's count again, so a true edge could come at the very count of an old recall. A restored socket now keeps every edge.

**Test.** `tests/bugs/hand_back/hand_back_raises_an_extra_edge.py`.
