# A confirmed `vm add` was lost if the supervisor was killed just afterwards

**Found by.** A model, as an independent tester.

**How it showed.** With a stalled disk, `vm add` succeeded and the supervisor was killed. The next agent did not know the VM, so it stayed
on TCP, and its crash gave its partner no error. It showed once on a full disk with no stall too.

**Cause.** `add` was answered before its record was stored, in the state folder or the spare one. So was `arrive` on a new host.

**Fix.** Both are answered once the record is stored, as a return from a migration already was. They still succeed if it cannot be stored
anywhere.

**Cost.** Each waits for one write of state.json, or up to 250 ms when the disk stalls, or 750 ms when [the spare folder stalls too](stalled_spare_folder_hangs_add.md).

**Test.** `tests/bugs/agent/confirmed_add_is_forgotten.py`
