# `ss` says that an idle program is not under Nearwire

A model that was testing the system found it.

**How it showed.** After a migration that was called off, `ss` gave the reason `not_under_nearwire` for the connections of programs that had been on
rings and were idle. It did so after a restart of the agent too, also for programs that slept in `recv` or epoll. The manual's remedy is to start such
a program again, which drops its connections for nothing.

**Promise.** `ss` gives the reason for which a connection is on TCP, and the remedy beside it fits.

**Cause.** `Explainer::cause_at` knew a program only by its session, and blamed every socket that no session reported. An idle program does not call
again.

**Fix.** `ss` gives `little_traffic` for a socket that one of the VM's [idle guests](exec_after_remove_of_idle_vm_resets_connection.md) holds.

**Cost.** A listing that meets a socket which no session reports reads up to 4,096 descriptors of idle guests. Sockets beyond those keep the old
reason. Such a socket's line has no process id and no ring bytes until its program calls.

**Test.** `tests/bugs/monitoring/ss_blames_idle_program_on_missing_library.py`.
