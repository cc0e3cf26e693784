# A reload of uWSGI cut downloads short

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** A graceful reload cut off 3 MB responses under Nearwire, and none on TCP.

**Cause.** uWSGI gives up a response if a signal interrupts its wait for room. TCP hardly made it wait, and the hold
often did.

**Fix.** The hold is deleted (../no-hold.md), so every `EAGAIN` and every edge after one is the kernel's own.

**Test.** `tests/bugs/sockets/uwsgi_reload_truncates_downloads.sh`. [On busy cores](uwsgi_reload_on_busy_cores_truncates_downloads.md) a difference remains.

**The test failed once by chance, on plain TCP.** It sent its signals to a threaded uWSGI while six connections read at full speed. One response of 739 was cut
on TCP, with no interrupted `poll` in the log. So uWSGI has a second way to cut a response, on either path. We did not trace that inside uWSGI. Its handler waits
for the other threads, and the worker is killed after a second, which would explain it.

The script now leaves nothing to chance. A connection with grown buffers leaves one response unread, and the signal comes then, to workers of one thread.
A writer that is held back at all is found waiting every time, where the old script found it only now and then. With send and receive buffers of 64 KB under Nearwire alone, all eight were cut.
