# A wait that began with no rings wrote past its count

It was what remained of [a wider bug](epoll_wait_writes_past_its_count.md).

**Found by.** A model, by reading its own fix. Another wrote the script, in which each of five waits changed one entry past its count.

**Cause.** Such a wait is the program's own call, so the kernel puts the guest's bell in the program's array.

**Fix.** The entry notes the array and its size. The thread that makes the set mixed copies each such sleeper's array before it adds a bell, and the sleeper puts back what lies past its count.
We had thought that the old content must be gone by the time that the guest runs. That holds only for the sleeper's own thread.

The direct wait still adds 46 instructions, since a multiplication now finds a descriptor's word in place of a move and a shift.

| Other option | Why not |
|---|---|
| No direct waits in a process with threads | Not built. A mixed set's shortest wait adds 547 instructions, and programs with no ring would pay them |
| End the sleep by a signal | Not built. A mask can keep it out, and every threaded server would get signals at its first ring |
| Keep the rings shut until the sleeper has left | Not built. Bytes that are in a ring already must still wake it |

**Test.** `tests/bugs/epoll/early_wait_writes_past_its_count.py`
