# An `exec` after `vm remove` lost unread bytes

A model found it by reading.

**How it showed.** A VM was removed and ran on. A program in it with unread ring bytes executed one outside Nearwire, and the connection was
reset.

**Cause.** Only `agent leave` kept a door for hand-backs.

**Fix.** A plain removal keeps one too, until the processes that had sessions have ended. It goes at that moment, since it holds the
namespace and so the link's name, which a next run may want.

**Test.** `tests/bugs/migration/exec_after_remove_resets_connection.py`
