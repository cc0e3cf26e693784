# A killed worker's thread freed pages that its successor had granted

**Found by.** A model, which read it in the code.

**How it showed.** A worker was killed while its thread waited for the lock of a channel's file, to free unused pages. The successor adopted the channel and
grew its pool. When the lock came free, the old thread wiped 300,000 unread bytes. The reader got `ECONNRESET`, since the records' headers went too. With a
header outside the hole it would have read zeros.

**Cause.** SIGKILL does not end that wait, and the successor does not wait for such threads.

**Fix.** The channel counts the calls that are freeing its pages, in the word that already says that a seal has begun. A successor adopts no such channel, so
it is sealed and nothing more is granted in it. Its connections get a new one. Release 0.3.0 reads that word in the same way.

**Test.** `tests/bugs/memory/killed_worker_frees_successors_blocks.py`
