# The guest holds the lowest number for a moment

**Found by.** A model, while writing the manual of an earlier release. Another wrote the script.

**How it showed.** A thread was stopped as the guest called the agent, and another thread's `open` skipped a number.

**Cause.** The kernel makes every descriptor at the lowest free number.

**Fix.** None, and the bug is open. [Numbers 0 to 2 are protected](../private-descriptors.md#the-lowest-number) by making the two wait
for each other. Doing so for all would hold the guest up behind every `open` that sleeps. Any library's thread has the same effect on a
program.

**Test.** `tests/bugs/descriptors/guest_holds_lowest_number_for_a_moment.py`.
