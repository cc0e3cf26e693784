# After going back to 0.4.0, the agent ignored `SIGINT`

A model found it, as a tester of the operator's tools. After a drain, an install of 0.4.0 and a reload, the agent still ran 15 s after `SIGINT`, with bytes on rings.

**Cause.** A reload keeps the supervisor. This release's passed `SIGINT` on as it was, and a worker of 0.4.0 keeps that signal blocked.

**Fix.** The supervisor follows `SIGINT` with `SIGTERM`. A worker of this release acts on `SIGINT` at once, but first examines the program on disk after `SIGTERM`,
so the order in which it takes them does not matter. We weighed a message on the tether, but one that an old worker leaves unread gives the supervisor `ECONNRESET`.

**Test.** `tests/bugs/upgrades/sigint_is_ignored_after_going_back.py` shows it.
