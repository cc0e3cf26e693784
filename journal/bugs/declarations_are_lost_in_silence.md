# Declarations were lost on a full disk, after a power cut, and when their backup was put back

**Found by.** A model that tested the operator's tools.

**How it showed.** `tenant set` succeeded, and after a reboot the VM was in the common tenant and shared memory with strangers. A restored `tenants.json` was overwritten with an empty list, and nothing was logged.

**Cause.** The table in `/run` was the store, and the disk had a copy that nobody waited for. An agent with its own state folder had that copy only in `state.json`, which is never synced, and read a damaged one as empty.

**Fix.** Every agent has a `tenants.json`, and that is the store. A command that changes a declaration is answered once the file is synced, or with the reason why it is not.
The table keeps a hash of the text that an agent last read or wrote. A new worker takes in any other text, and a running one refuses to overwrite it.

| Question | Choice |
|---|---|
| Does a restored file win over a later declaration? | Yes. Merging by serials was proposed, but a backup could then never undo a mistake. Serials decide only for the file of an earlier release, which may merely lag |
| Is a damaged file overwritten from the table? | At first it was, and a tester lost a truncated backup so. Now it stays, and changes fail until it has gone |
| Do declarations that the file lacks go? | No. A VM that lost one would join the common tenant |
| Does `vm add --tenant` fail on a stalled disk? | No, since the VM has been added and needs its crashes reported. It waits 0.5 s and warns. `tenant set` waits 4 s and fails |

**Cost.** A command that changes a declaration waits for two syncs.

**Test.** `tests/bugs/isolation/declarations_are_lost_in_silence.py`.
