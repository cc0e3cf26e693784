# A firewalled next owner delays the last of very many crash errors

This bug is open. A model found it, as an independent tester.

**How it shows.** A VM with 15,000 connections to one partner crashes, and a VM whose firewall drops stray packets takes its address at once.
On four cores that both hosts share, the partner's last error comes after 3.7 to 4.0 s. It takes about 1.2 s with 4,000 connections.

**Cause.** The address is never vacant and no keepalive draws a reset, so each connection is asked about by itself. Where that time goes has
not been traced.

**Fix.** None was built.

**Test.** `tests/bugs/networks/walled_successor_delays_many_errors.py` is expected to fail, though a fast machine may pass it.
