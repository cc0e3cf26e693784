# A reload of uWSGI cut downloads short

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** A graceful reload cut off 3 MB responses under Nearwire, and none on TCP.

**Cause.** uWSGI gives up a response if a signal interrupts its wait for room. TCP hardly made it wait, and the hold
often did.

**Fix.** The hold is deleted (../no-hold.md), so every `EAGAIN` and every edge after one is the kernel's own.

**Test.** `tests/bugs/sockets/uwsgi_reload_truncates_downloads.sh`. [On busy cores](uwsgi_reload_on_busy_cores_truncates_downloads.md) a difference remains.
