# An unrelated exit reset a paused container's published port

A model found it, as an independent tester of an earlier fix.

**How it showed.** A container behind a published port was cut off for 3 s, and another on its host ended meanwhile. The first one's client
on another host was reset.

**Cause.** For a while, each death on a host counted for every connection to that host's address.

**Fix.** That was undone. [A crash behind a published port](published_container_crash_gives_no_error.md) now counts only for its own connections.

**Test.** `tests/bugs/networks/unrelated_exit_resets_paused_published_port.py`
