# A killed vfork child left its parent's locks taken

**Found by.** A model, as it looked for more of [the same kind](killed_vfork_child_loses_last_byte.md).

**How it showed.** A child that took a socket through `exec` was killed at its fourth system call, with the agent running. The parent never returned from
`vfork`.

**Cause.** The child works in its parent's memory, under its parent's locks. Only the turns that it held through a hand-back were on record.

**Fix.** The child tags `process_lock` and each turn as it takes them. The parent ends them, after it has made the steps that are not safe to leave half
done. The child rings a bell with no lock.

The first fix allowed for kills at system calls only, on the guess that others were too rare. Random kills then found [a lock](killed_spawn_leaves_lock_unnoted.md),
[a set](killed_spawn_leaves_set_locked.md) and [wrong bytes](killed_spawn_mixes_saved_bytes.md) within a minute. Nothing proves that every instruction is safe now.
The last that was known not to be [is fixed](killed_spawn_loses_sockets_news.md).

Doing the child's work in a helper process would cover them all, but the parent would then wake on the helper's stack and thread record.

**Test.** `tests/bugs/fork_and_exec/killed_vfork_child_hangs_parent.py`, which kills a child after each of its 190 or so calls, and checks both streams each time.

**It came back** when every end of rings began to ask whether the peer had died. That question held the lock on the peer's bell, which a vfork child had been spared only for ringing it. Both now go through `Mapping::with_their_bell`.
