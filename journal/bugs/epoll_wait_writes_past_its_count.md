# epoll_wait writes past its count

**Found by.** A model, while writing the manual of an earlier release.

**How it showed.** With four or more events, entries past the count hold bells or events that the guest took out.

**Cause.** The kernel writes into the program's array, and the guest puts back only its first four entries.

**Fix.** None, and the bug is open. Saving the whole array copies up to 120 KB at each of Redis's waits. A buffer of the guest's own loses
edges to an array that is partly bad, which is worse, and cannot help a wait that began on the direct path. No program that we know reads
past the count.

**Test.** `tests/bugs/epoll/epoll_wait_writes_past_its_count.py`.
