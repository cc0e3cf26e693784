# A killed server with no session lets its VM pass for one that succeeded

This bug is open. It came with [the fix for an exited VM's cut](exited_vms_own_cut_loses_tail.md), which stays because lost bytes are worse than a late error.

**Found by.** A model that tested that fix.

**How it shows.** A server is blocked in its first large write, and a job in its VM exits with 0. The VM is killed within 10 s, and is fenced a second later. The reader waits for up to three minutes, where it used to get its error in 1.5 s.

**Cause.** The agent learns of a program's end from its session, and that server has yet to begin one.

**What is left to try.** The programs that succeeded must have written at least as many bytes as the closed sockets hold, which their mailboxes tell. Or a guest could name the sockets that it closes with bytes unsent, at the price of a call in each close.

**Test.** `tests/bugs/crashes/killed_server_without_session_counts_as_success.py`, which is expected to fail.
