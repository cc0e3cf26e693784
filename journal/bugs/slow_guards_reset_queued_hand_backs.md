# On a busy machine, hand-backs queued for so long that their connections were reset

**Found by.** A model that ran the tests of hand-backs beside other work. `hand_backs_behind_firewall_time_out` and `many_hand_backs_reset_connections` each failed 5 runs of 5, some of them two at a time.

**How it showed.** Of 200 programs that executed `cat` at once, 14 had their connections reset. A helper's start beside 2,000 connections took over a minute.

**Cause.** Each hand-back closed its guard's netlink socket. That waits for the kernel to free the tables, which takes a grace period, and the namespace's other guards wait too.
strace showed 194 slow closes for 200 hand-backs, and 32 s of waiting in eight threads. So a VM got one hand-back in each grace period, however many threads it had, and guests give up after 5 s.

**Fix.** A VM's queued hand-backs pass their netlink sockets on to each other. The sockets are closed 20 ms after the last, so that they do not keep the namespace.
Those 20 ms are for one program that hands back socket after socket. At a load of about 60, that helper's start now takes 11 s.

**On the way.** We first left the 20 ms out. In a trial with 10 ms, one run of `programs.hand_back` on busy cores caught no hand-back under way for two minutes.
That test polls for a note, and an agent on the same core usually runs ahead of it until the note has gone. On one core it caught 2 to 5% of the hand-backs, with the change or without, though each round made one.
That is the likely cause, but we saw no second run that caught none.

**What remains.** Changes to nftables in all namespaces share a lock. The helper's start still took over a minute beside an unfixed agent that ran the same test, and was seen waiting for a lock in that call.

**Test.** `tests/bugs/hand_back/slow_guards_reset_queued_hand_backs.py` counts the netlink sockets that a burst of hand-backs opens. Only the time limit of `many_hand_backs_reset_connections` tests the 20 ms, on a busy machine.
