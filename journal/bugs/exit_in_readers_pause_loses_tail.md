# An exit in its reader's pause lost the last bytes

A model suspected it from the code, as an independent tester, and another showed it. Release 0.3.0 has it too. Two paused readers got none of 2 MB
and then `ECONNRESET`. A third had every byte, and got that error in place of its end of file.

**Cause.** After a death, 0.1 s with no answer condemned a socket, though a VM with no carrier can ask nothing. Only [a departed one](exit_in_readers_blackout_loses_tail.md) was spared.

**Fix.** The dead VM's host says [what that VM's kernel was left with](../what-a-dead-vm-leaves.md). If it had a carrier, a partner's questions count only while the partner has one too, for up to 3 minutes.

**Test.** `tests/bugs/crashes/exit_in_readers_pause_loses_tail.py`
