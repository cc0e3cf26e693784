# An exit in other long cuts of its reader lost the last bytes

A model wrote these siblings of [the first such loss](exit_in_readers_long_cut_loses_tail.md) while it fixed that: IPv6, a host with no fleet, a published port with default tenants,
and a stream of which only the FIN was left. Release 0.4.0 gives `ECONNRESET` in all four. The script also takes a delivering VM off its bridge, and the error then came after 1.35 s.

**Test.** `tests/bugs/crashes/exit_in_other_long_cuts_loses_tail.py`
