# A stop killed a program in the rest of a call

**Found by.** A model had read it in the code, and another showed it.

**How it showed.** A transfer was half done as an allow-list for all threads went in. `SIGSTOP` and `SIGCONT` then killed the program, for each of `recv`,
`write`, `writev` and `send`.

**Cause.** [The rest](../standing-aside.md) was always a `recvmsg` or a `sendmsg`. The kernel makes a call again if a stop finds it with no byte moved. A thread that
lost its core just before the rest met the filter in the same way.

**Fix.** The rest has the program's own number. `write` and its kin have no flag against `SIGPIPE`, so for them it stays a `sendmsg` unless the program ignores that signal.

**Test.** `tests/bugs/sandboxes/stop_kills_sandbox_in_rest_of_call.py`
