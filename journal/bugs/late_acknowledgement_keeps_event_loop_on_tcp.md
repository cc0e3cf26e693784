# A late acknowledgement keeps an event loop on TCP

**Found by.** A model tester of [the proof that TCP is empty](rewriters_bytes_are_overtaken.md), which causes it.

**How it shows.** Packets take 0.2 ms. After one request by TCP, a non-blocking client sent between 71 and 100 of its next 100 that way.

**Cause.** Each reply by ring beats the acknowledgement of its request.

**Attempt.** A short wait cures that for a blocking write, but [made non-blocking ones sleep](nonblocking_write_sleeps_for_acknowledgement.md).

**Test.** `tests/bugs/networks/late_acknowledgement_keeps_event_loop_on_tcp.py`, which is marked as open. The suite runs only its control, since any stall of the client hides the bug.
