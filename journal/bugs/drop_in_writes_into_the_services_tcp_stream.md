# The systemd drop-in wrote into its service's connection

A model found it, as an independent tester of release 0.3.0. Each client of a socket-activated service got a line with a
16-digit number before the service's own bytes.

**Cause.** The drop-in ran `nearwire vm add` as `ExecStartPre`. Such a command inherits the unit's streams, here the
connection, and that one prints the incarnation.

**Fix.** One helper, `prepare-service`, does all of the drop-in's work. It first points its three streams at /dev/null,
and reports trouble to the system's log. A shell script was not enough: the dynamic linker would load the unit's own
`LD_PRELOAD` into it as root, and complain on the connection if a library was missing, before its first line ran. So the
helper is a static program. For the same reason it leaves a service alone whose root folder lacks the library.

**Test.** `tests/bugs/services/drop_in_writes_into_the_services_tcp_stream.py` shows it.
