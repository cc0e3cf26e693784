# A nested server behind a published port gives a default tenant no error

A model read it from the code, and another showed it. It is open, and no release gave that error. A host that stops or restarts just after the death does the same.

**Cause.** The client knows only the host's address, and the dead VM had no socket by which its host could name the connection.

**Why it stays.** Asking every connection to that address would [reset a paused neighbour's](unrelated_exit_resets_paused_published_port.md). The host's table of translations could name
it, but a next owner of the port can have the same entry. That was not tried. A named tenant whose VMs dial each other's own addresses does get the error.

**Test.** `tests/bugs/networks/nested_server_behind_published_port_gives_no_error.py` shows it, and is marked as open.
