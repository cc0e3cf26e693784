# A close behind an unseen mask was missed

**Found by.** A model, by reading [the backstop](../backstop.md). In the script, each of five writes to a pipe went to the old peer.

**Cause.** The backstop tells of an unseen close by a signal. The guest asked the kernel itself only once it had seen a thread block those signals, and an unseen call can block them too.

**Fix.** A process with a generator's code now asks at each use of a ring, [as it does without the backstop](unseen_dup2_is_noticed_late.md). The watch on masks is gone.
By reading, this also covers such a process whose locks a security module refuses.

**Cost.** Under the backstop too, the JVM, Node and their like pay about 0.3 µs for each read, write and event on rings.

**What remains.** A process with no generator [can do the same](close_by_jump_behind_mask_is_missed.md) by jumps to a `syscall` of libc's. To ask in every process would make each call on rings six times as slow.

**Test.** `tests/bugs/descriptors/close_behind_unseen_mask_is_missed.py`
