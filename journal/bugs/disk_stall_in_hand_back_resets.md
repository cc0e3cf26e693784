# A disk that stalls during a hand-back resets that connection

**Found by.** A model, as an independent tester.

**How it showed.** The state folder was on a disk, which is not the default, and `fsfreeze` stalled it for 12 s. A hand-back that was under
way ended in `ECONNRESET` for a healthy connection. Those that began later used the spare folder.

**Cause.** The disk is tried once, before the hand-back. Each `NoteFile::save` after that blocks the hand-back's thread while the socket's
holders wait, and they give up. Only an error moves a note to the spare folder.

**Fix.** The notes are in [the store](../one-store.md), which is in memory and outlives the supervisor. strace would stall that too, so the script now
checks that no note is written in the state folder.

**Test.** Its script [went with the hand-back](../recall-tests-of-hands.md).
