# A reload after `agent leave` lost unread bytes

A model found it, as an independent tester.

**How it showed.** A program with unread ring bytes executed one outside Nearwire, after a leave and a reload. It stalled for 5 s, and both
ends were reset.

**Cause.** The doors that take hand-backs from the VMs that have left were in no record, so the next worker opened none.

**Fix.** state.json lists those VMs, in a new field `released`.

**Test.** `tests/bugs/agent/reload_after_leave_resets_connection.py`
