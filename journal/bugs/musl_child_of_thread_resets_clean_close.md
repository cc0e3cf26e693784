# With musl, the end of a forked child's first thread went unnoticed

**Found by.** A model, as what was left of [the fix for glibc](forked_main_thread_exit_resets_connection.md).

**How it showed.** A detached thread forked, and exited in the child while another had ring bytes unread. A migration then turned a clean close
into `ECONNRESET`.

**Cause.** Such a thread unmaps its stack before it exits. The guest's entry needs a stack, so it did not watch that thread.

**Fix.** The guest now watches it. At first the entry took that exit on a stack of the guest's own. It now ends a musl thread at the `munmap`
of its stack, which covers the library's thread storage too.

**Test.** `tests/bugs/fork_and_exec/musl_child_of_thread_resets_clean_close.py`.
