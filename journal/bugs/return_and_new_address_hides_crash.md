# A return and a new address hid a later crash

A model found it, as an independent tester of release 0.3.0. A VM left, came back and gained an address within a minute.
When it crashed later, its partners got no error.

**Cause.** The timer that gives up an unclaimed departure after 60 s was never cancelled, and took the VM to be back
only if its list of addresses was unchanged.

**Fix.** Each tick works out which departed records belong to no registered VM, and since when, by their versions. A
return gives a record a new version, so there is nothing to cancel. A restart no longer forgets these departures either.

**Test.** `tests/bugs/migration/return_and_new_address_hides_crash.py` shows it.
