# Rare failures of the short chaos run

A model looped the run of `tests/chaos/test_chaos.py` to trace two rare failures: a leaked channel, and one needless reset on
9ec756b whose record was lost. Two to five runs shared six cores at a time, on a busy machine, with the test's own rates of faults.

| Code | Runs | Needless resets | Leaks | Other breaches |
|---|---|---|---|---|
| 5aacd15 | 10 | 0 | 0 | None |
| With the leak's fix | 132 | 0 | 0 | One end's first bursts went over TCP. One run had late errors |

**The leak** was [traced from an earlier record, and fixed](bugs/idle_epoll_loop_keeps_unused_channel.md).

**The needless reset** did not come again, so it is not traced and no cause is ruled out. A fault that shows once in 90 runs
would stay away from 142 about one time in five. Six commits have changed the fleet's code since 9ec756b, and one of them, a4ff37b,
cured false resets. Nothing shows that this was one of those.

**The late errors** came after 2.02 to 2.03 s, to four ends. A VM crashed as it arrived on a host that was split
from its source, and that lost 17% of its frames. The source removed the VM 0.59 s after the crash. The partner left the source
at 1.41 s, and the next host reset its connections at 1.76 s. But by then a second migration had paused it, for 383 ms.

The logs show why no host reset them sooner. The source reset its other VMs' connections at 1.41 s, and the partner had departed 3 ms before. It reached the next host at 1.44 s, and
had to ask there for 0.1 s. That host's reset was logged 0.2 s later than that, as was one on a third host. By then the partner had been frozen for 0.13 s.
The likely cause of those 0.2 s is [the kernel's lock on links](the-lock-on-links.md), which sweeps no longer wait for. The record cannot prove that.
An error that is due at 1.4 s still leaves only 0.6 s for such pauses.
