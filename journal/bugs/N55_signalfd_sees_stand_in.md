# A signalfd sees a stand-in

**Found by.** A model had read it in the code, and another showed it.

**How it showed.** Three real-time signals waited for a thread. A handler took the first during a `ppoll`, and a signalfd then gave the third and the
first, in place of the second and the third.

**Cause.** The guest keeps the details of [held signals](../real-time-signals.md), and a signalfd is read without it.

**Not fixed.** Following every read of a file would slow them all. Giving the kernel the true signals after each handler would let a sender overtake,
as one still can across `exec`. Doing that only for a signalfd's own signals would still let one overtake there, and would miss a signalfd that was made before
the first thread or socket.

**Attempt.** We [built the last](../alternatives/remaining-faults/README.md), and had it see every signalfd. The script passed. But beside a thread that kept sending, 237 of about 87,000 signals
came out of order, against none on plain TCP. So it makes the fault a race, and it is not in the product. A whole cure would have the guest follow each signalfd and
make its reads, which is a third kind of descriptor for this one case.

**A second attempt.** The guest keeps a held `SIGCONT` itself, and has signal 33 bring it in. One changed condition in `carry` did that for real-time signals too, so the kernel's queue stayed as it was.
The script passed, and none of 78,000 signals was out of order beside a sender. But the handler then ran under the thread's mask and not the `ppoll`'s, which is a new wrong result,
and a thread with an alternate stack still showed the fault. It is not in the product. A carrier that came on the handler's own stack and under the wait's mask could replace the stand-ins altogether, and is what we would try next.

**Test.** `tests/bugs/signals/N55_signalfd_sees_stand_in.sh` is expected to fail.
