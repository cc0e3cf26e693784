# A reported VM that still answered gives no error

**Found by.** A model, as a tester of [an earlier fix](crash_report_condemns_unregistered_bystander.md).

**How it showed.** An agent had lost its state. A VM's crash was reported, and it was torn down 3 s later. Its partner got no error.

**Cause.** The agent takes a VM that goes on answering for a bystander, since the fleet's records have no names.

**Fix.** It is open, and none has been tried. The earlier fix stays, since without it a healthy connection is reset, whereas release 0.4.0 gives no error here either. A cure needs a hash of the name in each record.

**Test.** `tests/bugs/crashes/reported_vm_that_answered_gives_no_error.py`
