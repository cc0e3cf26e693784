# A stalled spare folder hung `vm add`, and then the whole control socket

**Found by.** A model, as an independent tester of [the fix](confirmed_add_is_forgotten.md) that brought it.

**How it showed.** `/run/nearwire` was on a frozen ext4 file system. `vm add` waited for 10 s and said that no agent answers, although the VM
was registered. After 256 such calls the agent refused every command, so `vm remove --crashed` failed and the partner got no error.

**Cause.** The answer waited for the record to be stored, and the write of the spare copy has no time limit. By default both folders are on
one file system. Each waiting answer kept its client's place at the control socket.

**Fix.** `add`, and `arrive` on a new host, are answered after 750 ms at the latest, which frees the client's place. `depart`, a return,
`drain`, `tcp` and `leave` still wait for as long as both folders stall.

**Cost.** A VM that is added in such a stall is forgotten if the supervisor is killed before the stall ends.

**Test.** `tests/bugs/agent/stalled_spare_folder_hangs_add.py`

Its script went with the spare folder: see [one-store.md](../one-store.md).
