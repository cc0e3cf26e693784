# Passing a socket holds a low number for a moment

This bug is open. It is what remains of [a wider bug](guest_holds_lowest_number_for_a_moment.md).

**Found by.** A model, by reading its own fix. Another wrote the script.

**How it shows.** With the agent frozen, a thread is stopped as it sends a socket with unread ring bytes. Another thread's new descriptor skips a number, which the wrapper has.

**Cause.** The descriptors that the guest makes to wrap, unwrap or take a socket stay where the kernel put them, since moving a socket drops the process's locks on it. By reading, a blocking `accept` can skip a number too, since it takes no turn.

**Why it stays.** No fix was built.

**Fix.** [The recall](../recall.md). A passed socket travels alone, so the guest opens nothing for it.

**Test.** `tests/bugs/descriptors/passing_holds_lowest_numbers.py`
