# After a departure, a clean end read as a reset

**Found by.** A model that tested [the flag for open connections](late_reset_in_unseen_dump_reads_as_eof.md), before any release.

**How it showed.** A client had sent no byte over TCP, and its VM departed and arrived. It shut down for writing while another thread read, and its peer closed at once. The read gave `ECONNRESET` in 22 cases of 30, and always if a program outside Nearwire made the shutdown.

**Cause.** The guest cleared the flag only after the shutdown, a race that we had seen and wrongly thought rare. And a dialler that has had only a SYN and a FIN had the counters of a socket that CRIU restored closed.

**Fix.** The flag is cleared before the shutdown, and a socket whose SYN has been acknowledged does not count as restored.

**What is left.** By reading, the reset remains if CRIU has restored the socket open, it has carried nothing over TCP since, and a holder outside Nearwire shuts it down.

**Test.** `tests/bugs/migration/departures_flag_turns_clean_end_into_reset.py`
