# A fork, spawn or read in the middle of another thread's close skipped ring bytes

**Found by.** A model had read the fork and the spawn in the code. Another showed them, and found that a plain read did the same.

**How it showed.** One thread closed a socket with `first ` unread in its ring and `second` on TCP. It was held just before its system call.
Another thread's child, command, `read` or `recvmsg` then got `second` alone. A `dup2` onto the descriptor did the same, as did the close of one of several copies.

**Cause.** The guest cleared the descriptor's word before the kernel closed it, so other calls passed straight to the kernel. A last `close` also let go of the
process's lock in between, since it may linger. And the look for a `vfork` child came before that lock was taken.

**Fix.** Between the two steps the word names `closing_file`, and a call that finds it waits for the lock. In a process with threads, a socket that has a slot, saved bytes,
a held error or a doubt is closed under that lock. The last look for a `vfork` child is made
under the same lock. A child that inherits a parked descriptor with unread bytes gets a socket that fails. No script covers those last two.

**Cost.** Such a close makes one more system call, and holds the lock for the kernel's `close`.

**Test.** `tests/bugs/fork_and_exec/call_in_mid_close_skips_ring_bytes.py`
