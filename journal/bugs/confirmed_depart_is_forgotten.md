# A confirmed departure was forgotten

A model found it, as an independent tester of release 0.3.0. `vm depart` succeeded, the agent restarted, and the VM was
back on rings in the middle of its migration. A full disk showed it every time, and a kill just after the answer a few
times in a hundred.

**Cause.** The answer left as soon as the record was queued for the thread that writes files. Nobody heard of a failure.

**Fix.** `depart` answers once state.json is written, and fails if it cannot be. `drain`, `tcp` and `leave` wait too. So
that a full disk does not stop migrations, the file ends in blanks, and is overwritten in place when no new one can be
made. A failed `depart` leaves the VM sealed, because an earlier one may have been confirmed. A stalled disk gets 250
ms, after which [a spare copy](stalled_disk_forgets_departure.md) is written.

**Test.** `tests/bugs/migration/confirmed_depart_is_forgotten.py` shows it, and
`test_a_departure_is_confirmed_only_once_it_is_stored` in `tests/agent/test_agent_stalls.py` covers the refusal.
