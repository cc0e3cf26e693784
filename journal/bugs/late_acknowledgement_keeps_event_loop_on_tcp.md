# A late acknowledgement keeps an event loop on TCP

**Found by.** A model tester of [the proof that TCP is empty](rewriters_bytes_are_overtaken.md), which causes it.

**How it shows.** Packets take 0.2 ms. After one request by TCP, a non-blocking client sent between 71 and 100 of its next 100 that way.

**Cause.** Each reply by ring beats the acknowledgement of its request.

**Fix.** A non-blocking write now waits for the acknowledgement [as seldom as a blocking one](late_acknowledgement_keeps_requests_on_tcp.md) does. It [must not sleep](nonblocking_write_sleeps_for_acknowledgement.md),
so it yields for up to 2 ms, as it does for a full ring. The proof itself is unchanged.

**Cost.** Such a write uses CPU time for about one round trip. It does not wait under `NEARWIRE_SPIN=0`, or if the connection's shortest round trip is over 2 ms. That direction then stays on TCP until the program pauses.

**Test.** `tests/bugs/networks/late_acknowledgement_keeps_event_loop_on_tcp.py`
