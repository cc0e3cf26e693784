# A full share of files reset a connection

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** Once other VMs had taken their shares of the agent's files, an `exec` out of Nearwire stalled for 5 s and its connection was reset.

**Cause.** The door accepted nobody while its VM had no room, though a hand-back is for a connection that exists and a quarter of the files is kept
for it.

**Fix.** Eight callers at a time are heard beyond the share. Each holds its place until its descriptors are closed, so a VM that blocks its closing
thread gets no more than that.

**Test.** `tests/bugs/isolation/full_share_of_files_resets_a_connection.py`
