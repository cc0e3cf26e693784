# A queue delayed a VM's crash by twice its depth

A model found it, in a soak. Behind a queue of 1 s the error came after 2.38 s.

**Cause.** The dead VM's last packets came long after its death, so it seemed to be still delivering. Asking it took the queue's
depth once more.

**Fix.** Once the dead VM's host has found that it has nothing to deliver, or no link, it tells the partners' hosts. That word
comes through the same queue, so all that came before it is the dead VM's. The error comes after 1.18 s. Doing so with the news
of the death itself was dropped: a closed socket behind such a queue sends in bursts a second apart, and would lose its tail.

**A second cause.** With six runs side by side, the script later failed 14 of 18. The word had overtaken the news of the death, which was waiting for the answer to an earlier update,
and so was dropped. The death's record now goes just before it.

**Test.** `tests/bugs/crashes/queue_delays_vm_crash_twice.py` shows it.
