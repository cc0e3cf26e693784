# A program's own filter leaves three faults

**Found by.** A model, while fixing the related faults.

**How it showed.** Under a filter that forbids `rt_sigprocmask`, a path at a bad address killed a static program. Under any filter of its own, so did a
copy of its code, and `mlockall` counted the spare stacks.

**Cause.** The guest has [stood aside](../standing-aside.md).

**Not fixed.** The cures for [the path](bad_pointer_kills_in_place_of_efault.md), [the copy](copied_code_jumps_into_nothing.md) and
[the stacks](spare_stacks_use_up_locked_memory.md) each need calls that the filter may kill for, or a signal handler. Two cures before the filter goes in
were weighed. The patches could be taken out, but the loader still needs those of calls with a path. The spare stacks could be unmapped, but any thread may be about to step onto its
own, so every program with threads and a filter would run that risk.

**Attempt.** With [the real file executed](N123_others_see_the_loader.md#executing-the-real-file), the loader need not read paths, and the first of the three was right. The copy still crashed.

**Test.** `tests/bugs/sandboxes/own_filter_leaves_three_crashes.sh` is expected to fail.
