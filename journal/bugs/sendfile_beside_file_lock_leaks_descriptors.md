# A sendfile beside a file lock leaks a descriptor

A model, working as an independent tester of release 0.4.0, found it.

**How it showed.** A thread closed a file under another's `sendfile`, opened it again and locked it. Each time, one
descriptor of the file stayed open.

**Cause.** The `sendfile` goes on with a private copy of the descriptor. Closing that would drop the program's new lock, so
the guest leaves it open.

**Still open.** No fix was built. A later sweep could close the copy once the file has no lock. But its look and its close
are two steps, and a lock that is granted between them would be dropped with no sign, which is worse than the leak.

**Test.** `tests/bugs/descriptors/sendfile_beside_file_lock_leaks_descriptors.py`.
