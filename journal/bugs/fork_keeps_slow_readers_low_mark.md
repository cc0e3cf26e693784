# A forked child kept the `SO_RCVLOWAT` that a slow reader had raised

**Found by.** A model, which tested [the fix for slow readers](slow_reader_trips_user_timeout.md) before its release.

**How it showed.** `strace` held a slow reader's thread up just after its upkeep had raised `SO_RCVLOWAT`. Another thread forked, and the parent exited.
The child's socket kept a mark of 131,072 bytes, under which a read or `poll` does not wake for a short message. It was never seen without `strace`.

**Promise broken.** Blocked calls never hang, and programs behave as they would over plain TCP.

**Cause.** `open_window` raises the mark for a moment, if the ring is not frozen and so no other process holds the socket. It had only the receiving turn, and a fork waits for no turn.

**Fix.** It now holds `process_lock` from a last look at the ring until after its peek. A fork freezes the ring under that lock. A turn's holder must not wait for the lock,
so the next upkeep tries again if it is taken.

`grow_receive_buffer` had the same gap, each time that a larger burst made it grow the buffer. With the same hold-up it left a mark of 800,000 bytes. It now takes the lock too.
It does nothing while a write is in the kernel, since one that waits for a page would make it keep `process_lock` for that long.

**Test.** `tests/bugs/fork_and_exec/fork_keeps_slow_readers_low_mark.py` failed 3 of 3 runs without the fix, and passed 5 of 5 with it.
