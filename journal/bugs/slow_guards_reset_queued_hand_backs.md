# On a busy machine, hand-backs queued for so long that their connections were reset

**Found by.** A model that ran the tests of hand-backs beside other work. `hand_backs_behind_firewall_time_out` and `many_hand_backs_reset_connections` each failed 5 runs of 5, some of them two at a time.

**How it showed.** Of 200 programs that executed `cat` at once, 14 had their connections reset. A helper's start beside 2,000 connections took over a minute.

**Cause.** Each hand-back closed its guard's netlink socket. That waits for the kernel to free the tables, which takes a grace period, and the namespace's other guards wait too.
strace showed 194 slow closes for 200 hand-backs, and 32 s of waiting in eight threads. So a VM got one hand-back in each grace period, however many threads it had, and guests give up after 5 s.

**Fix.** A VM's queued hand-backs pass their netlink sockets on to each other. The sockets are closed when the queue is empty, so that they do not keep the namespace.

**What remains.** One program that hands back socket after socket still waits a grace period for each, and loses no connection. Keeping the sockets for 10 ms more cut that helper's start from 66 s to 26 s.
We left it out, because one run of `programs.hand_back` on busy cores then caught no hand-back under way for two minutes, and we did not find out why.

**Test.** `tests/bugs/hand_back/slow_guards_reset_queued_hand_backs.py` counts the netlink sockets that a burst of hand-backs opens.
