# `ss` says that an idle program is not under Nearwire

This bug is open. A model that was testing the system found it.

**How it showed.** After a migration that was called off, `ss` gave the reason `not_under_nearwire` for the connections of programs that had been on
rings and were idle. It did so after a restart of the agent too, also for programs that slept in `recv` or epoll. The manual's remedy is to start such
a program again, which drops its connections for nothing.

**Promise.** `ss` gives the reason for which a connection is on TCP, and the remedy beside it fits.

**Cause.** The agent knows a program only by its session. An idle program does not call again, and `Explainer::cause_at` blames every socket that no
session reports.

**A possible cure.** Give `little_traffic` for a socket whose holder has a mailbox mapped.

**Test.** `tests/bugs/operator/ss_blames_idle_program_on_missing_library.py`, which is expected to fail.
