# A Go deadline or timer that was moved earlier fired up to 250 ms late

**Found by.** A model tester, before 0.5.0. No release had the bug.

**How it showed.** A lightly loaded Go server moved a read deadline from a minute to 2 ms. About half of those reads took 100 ms or more, with Go 1.19 and 1.26. `Timer.Reset` did the same with Go 1.19.

**Cause.** A [solo](../go-on-one-thread.md) kept the runtime's wake-ups held while its one thread slept, and learnt of timers only from the timeouts of that thread's polls.
A timer that is moved stays with the processor that first had it, and Go leaves it to a thread that is looking for work. It counted the held thread as that one, so nobody looked until the solo's 250 ms were over.

**Fix.** The loader cannot see Go's timers, so we removed solos and tried no narrower cure. [The detection of fan-outs](../go-that-fans-out.md) and [the agent's vigils](../one-look-for-the-host.md) served only them, and went too.
As in 0.4.0, a wake-up is held for 0.2 ms at most, and never once a thread goes to sleep.

Go programs also take no homes, as in 0.4.0. It was the solos' rules that made one leave its home for a fan-out, and homes without solos had tripled hotelReservation's p99.

**Cost.** Go's meshes gained 2.1 to 2.8 with solos, and [1.3 to 1.4 under 0.4.0](../figures-of-0.5.0.md). We have not measured them again, nor fitted the constants of `assess` again.

**Test.** `tests/bugs/loader/shortened_go_deadline_fires_late.py` counts the deadlines that pass while all the server's threads sleep. With solos, those were about 48 of 60.
