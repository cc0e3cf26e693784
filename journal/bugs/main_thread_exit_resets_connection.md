# Connections were reset once their reader's main thread had ended

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A server's main thread called `pthread_exit`, while another had ring bytes unread. A migration then turned its clean
close into `ECONNRESET`, and the client's `system()` reset the connection.

**Cause.** The agent sets reset-on-close through `pidfd_getfd`, which fails once the main thread is a zombie. So the writer never had proof
that its bytes were safe.

**Fix.** A process goes to TCP when its main thread exits, and guards its own unread bytes. Linux 6.9 could borrow through another thread,
but Debian 12's kernel cannot. A forked child of another thread was
[missed at first](forked_main_thread_exit_resets_connection.md).

**Test.** `tests/bugs/fork_and_exec/main_thread_exit_resets_connection.py`. It demands rings only in its control now, and judges the same bytes and
ends.
