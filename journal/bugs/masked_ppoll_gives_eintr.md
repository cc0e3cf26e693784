# `ppoll` gave `EINTR` for a signal that its mask blocked

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** With a mask that blocked every signal, `ppoll` and `pselect` failed with `EINTR` on rings.

**Cause.** A signal that came while the guest worked or spun was held, and the guest refuses to sleep with one held,
whatever the call's mask.

**Fix.** If the call's mask blocks every held signal, the guest sleeps all the same, and delivers them afterwards.
`epoll_pwait` had the same fault, and shares the fix.

**Test.** `tests/bugs/epoll/masked_ppoll_gives_eintr.py`.
