# epoll_wait writes past its count

**Found by.** A model, while writing the manual of an earlier release.

**How it showed.** With four or more events, entries past the count hold bells or events that the guest took out.

**Cause.** The kernel wrote into the program's array, and the guest put back only its first four entries.

**Fix.** The kernel writes into a buffer of the guest's. Saving the whole array instead would have copied up to 120 KB at each of Redis's waits.
A buffer could lose edges to an array that is partly bad. So the guest first touches each page that events could reach, and asks only for as many as fit.
If the array goes bad during the sleep, it raises the refused edges again. It cannot do that in a set that another process has changed.

**Later.** A wait that began on the direct path is the program's own call, and needed [another fix](early_wait_writes_past_its_count.md).

**Test.** `tests/bugs/epoll/epoll_wait_writes_past_its_count.py` and `large_epoll_array_changes_past_its_count.py`.
