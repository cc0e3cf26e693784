# A close by a jump into libc is missed behind a mask

This bug is open. It is what remains of [a wider bug](close_behind_unseen_mask_is_missed.md).

**Found by.** A model, by reading its own fix. Another wrote the script.

**How it shows.** A program calls the `syscall` inside libc's `getppid`, first to block every signal and then for a `dup2` onto a socket on rings. Under the backstop, five of ten writes that followed went to the old peer.

**Cause.** The backstop tells of an unseen close by a signal, and a process with no generator otherwise asks the kernel only every 4 ms.

**Why it stays.** No fix was built. Asking at each use would make every program's calls on rings six times as slow.

**Test.** `tests/bugs/descriptors/close_by_jump_behind_mask_is_missed.py`
