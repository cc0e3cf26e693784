# Old programs got new versions of two functions

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** `posix_spawn@GLIBC_2.2.5` failed for a script with no `#!` line, and `timer_create@GLIBC_2.2.5` stored 8 bytes in a
4-byte id.

**Cause.** The library's exports had no version, so they hid every version, and each went on to the newest.

**Fix.** `posix_spawn`, `posix_spawnp` and `timer_create` are exported under the versions that behave as the newest does. Older references
bind to glibc itself. All versions of the other exports behave alike.

We first exported `timer_create@GLIBC_2.34` too, and an older check then read the library as needing glibc 2.34. Without it, a program that is
linked against that version, and makes a `SIGEV_THREAD` timer before any other thread or socket, stays on TCP.

**Test.** `tests/bugs/loader/old_symbol_versions_get_new_functions.sh`
