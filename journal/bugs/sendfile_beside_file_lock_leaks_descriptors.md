# A sendfile beside a file lock leaks a descriptor

A model, working as an independent tester of release 0.4.0, found it.

**How it showed.** A thread closed a file under another's `sendfile`, opened it again and locked it. Each time, one
descriptor of the file stayed open.

**Cause.** The `sendfile` goes on with a private copy of the descriptor. Closing that would drop the program's new lock, so
the guest leaves it open.

**Fix.** The guest closes the copy just before the program closes the descriptor by which it locked the file, which drops the lock anyway. It keeps track of 32 such copies.
A sweep for files with no lock was ruled out, since a lock that was granted between its look and its close would be dropped with no sign.

**Test.** `tests/bugs/descriptors/sendfile_beside_file_lock_leaks_descriptors.py`.
