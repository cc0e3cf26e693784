# A close waited for ever for an acceptor that took no signal

**Found by.** A model, as an independent tester of that change.

**How it showed.** With `RLIMIT_SIGPENDING` at 0, the close of a locked listener never returned. No release had this fault.

**Cause.** It waited for a sleeper that could not be [dislodged](../closing-under-a-call.md#accept).

**Fix.** It waits for 5 s at most. A thread that is stopped for longer looks the number up again, as it would in the kernel's own
`accept`.

**Test.** `tests/bugs/signals/close_waits_for_acceptor_that_takes_no_signal.py`.
