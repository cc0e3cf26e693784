# A crowd of hand-backs timed out behind a firewall

**Found by.** A model, as an independent tester.

**How it showed.** 200 processes of one VM executed a program at once, each on a request that ended with a FIN. 77 got `ECONNRESET`.

**Cause.** The VM's firewall dropped each made-up FIN, and the agent waited 250 ms for it before it did without. A VM's hand-backs share 8 threads,
and a guest counted its time in that queue against its 5 s.

**Fix.** For 5 s after a VM has lost such a segment, the agent waits only 5 ms for its next. A guest that a busy agent turns away keeps trying
for a minute.

**Test.** `tests/bugs/networks/hand_backs_behind_firewall_time_out.py`.
