# `close_range` took the number of a late close

**Found by.** A model, which read it in the code, and another showed it.

**How it showed.** One thread closed a socket with `SO_LINGER`, while another closed all higher numbers and then opened files. The first thread closed one of those files.

**Cause.** The guest keeps a copy of such a socket, so as to linger with no lock held. Nothing marked that copy as the guest's, so `close_range` or `dup2` could close it and free its number.

**Fix.** The thread's record names the copy and its cookie. `close_range` passes over it, and `dup2` waits for it. [A mapping](close_loop_takes_late_closes_number.md) has since replaced the copy.

**Test.** `tests/bugs/descriptors/close_range_takes_late_closes_number.py`
