# A waking child repeated its parent's last byte

**Found by.** A model, as an independent tester before release.

**How it showed.** With the agent frozen, a parent passed a socket on while its peer had unread ring bytes. It was held up in the resend of the last one, and its idle child woke. The peer read `wordss` for `words`.

**Cause.** The child finishes the resend of a parent that has no holder's mark, and so seems dead. A socket that changes hands loses that mark first.

**Fix.** The parent has `kResendingMark` during the resend, and the child looks for both.

**Test.** `tests/bugs/fork_and_exec/waking_child_repeats_parents_last_byte.py`
