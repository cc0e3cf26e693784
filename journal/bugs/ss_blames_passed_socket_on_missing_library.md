# `ss` blamed a passed socket on a missing library

A model saw it in a Node cluster, as an independent tester. Release 0.3.0 did not have it.

**Cause.** A passed socket stays on TCP, so a worker that has no others never called the agent, which took it for a program outside Nearwire.

**Fix.** Such a process calls once those sockets have made about a thousand calls. One that is started for a single short connection still saves
the cost of a session. The reason `shared` now covers a socket that another process has held.

**Test.** `tests/bugs/monitoring/ss_blames_passed_socket_on_missing_library.py`
