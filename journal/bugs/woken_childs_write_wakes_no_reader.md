# A woken child's write did not wake a threaded reader

A model tester found it before release, in the [rings beside an idle child](../beside-an-idle-child.md).

**How it showed.** An idle child wrote an answer. The peer had one thread in `recv` and another in `select`, and the first slept on with the bytes in its kernel's queue.

**Cause.** The child has no bells, so its seal wakes only sleepers on a futex. The others hear of its bytes through the ear. If another thread took that event,
`hear_kernel` dropped it, as it did for every ring that was not running.

**Fix.** Bytes behind a sealed ring always count as news, whoever sealed it.

**Test.** `tests/bugs/fork_and_exec/woken_childs_write_wakes_no_reader.py`.
