# A disk that stalls during a hand-back resets that connection

**Found by.** A model, as an independent tester.

**How it showed.** The state folder was on a disk, which is not the default, and `fsfreeze` stalled it for 12 s. A hand-back that was under
way ended in `ECONNRESET` for a healthy connection. Those that began later used the spare folder. The script has strace stand for the stall,
so it needs no loop device and leaves nothing frozen.

**Cause.** The disk is tried once, before the hand-back. Each `NoteFile::save` after that blocks the hand-back's thread while the socket's
holders wait, and they give up. Only an error moves a note to the spare folder.

**Fix.** None yet. A write that has been given up can still land later, and a successor would then go back to an earlier stage of the
hand-back. Keeping every note in the spare folder would end the stall, but that folder goes with the supervisor. Keep the state folder in
memory, as the default is.

**Test.** `tests/bugs/fleet/disk_stall_in_hand_back_resets.py`
