# A ninth link-local address gives no error

A model found it in 0.4.0, as an independent tester.

**How it shows.** When a VM with over eight link-local addresses crashes, connections from other hosts to the further ones get no error.

**Cause, as read.** The fleet is told of eight link-local addresses for each VM.

**Fix.** It is open, and none has been tried yet.

**Test.** `tests/bugs/crashes/ninth_link_local_address_gives_no_error.py`
