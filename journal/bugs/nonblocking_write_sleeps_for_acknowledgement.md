# A non-blocking write slept for an acknowledgement

**Found by.** A model tester of [the wait for a late acknowledgement](late_acknowledgement_keeps_requests_on_tcp.md), which caused it.

**How it showed.** Behind a relay of 10 ms, six of 250 writes with `MSG_DONTWAIT` slept for over 4 ms each.

**Fix.** Only a blocking write waits.

**Cost.** A non-blocking writer stays on TCP for as long as each of its writes comes before the last is acknowledged. A veth pair or a bridge delivers within the sender's call, so that takes a slower link.

**Test.** `tests/bugs/networks/nonblocking_write_sleeps_for_acknowledgement.py`
