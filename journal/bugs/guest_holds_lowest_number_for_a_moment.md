# The guest holds the lowest number for a moment

**Found by.** A model, while writing the manual of an earlier release. Another wrote the script.

**How it showed.** A thread was stopped as the guest called the agent, and another thread's `open` skipped a number.

**Cause.** The kernel makes every descriptor at the lowest free number.

**Fix.** The guest and the program [already took turns](../private-descriptors.md#the-lowest-number), but the guest moved its new descriptor only off 0, 1 and 2.
It now moves it far above the program's numbers before its turn ends. `epoll_create` and an `accept` that cannot sleep take turns too.

**What remains.** A blocking `accept` takes no turn. The descriptors that the guest makes while it wraps, unwraps or takes a socket stay low, since moving a socket drops the process's locks on it.

**Test.** `tests/bugs/descriptors/guest_holds_lowest_number_for_a_moment.py`.
