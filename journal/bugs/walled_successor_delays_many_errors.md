# A firewalled next owner delays the last of very many crash errors

This bug is open. A model found it, as an independent tester.

**How it shows.** A VM with 15,000 connections to one partner crashes, and a VM whose firewall drops stray packets takes its address at once.
On four cores that both hosts share, the partner's last error comes after 3.7 to 4.0 s. It takes about 1.2 s with 4,000 connections.

**Cause.** The address is never vacant and no keepalive draws a reset, so each connection is asked about by itself. Where that time goes has
not been traced.

**Fix.** None was built for it. Since [the dead VM's host sends resets](../the-witness.md) and resets use several cores, 30 runs took 0.9 to 1.9 s. That margin is too small to call it fixed.

**Test.** `tests/bugs/networks/walled_successor_delays_many_errors.py` no longer shows it on the test machine, whose limit on open files allows no more connections. So the suite runs only its control.
