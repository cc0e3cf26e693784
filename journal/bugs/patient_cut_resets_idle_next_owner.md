# A longer patience does not protect idle connections to an unregistered next owner

This bug is open, and is older than [the alarms](../alarms.md).

**Found by.** A model, as tester of those alarms.

**How it shows.** A VM dies, and an unregistered one takes its address on the same host. A client dials it and is idle for longer than `fleet.partition_ms`. The host is then cut off for 4 s. The healthy connection is reset after 1.6 to 1.8 s, with `10000` and with `"patient"`.

**Cause, by reading.** `rulings.cpp` counts the patience from the socket's last segment. While all hosts are well nobody asks such a socket, so that time grows old. Once a host is silent, strangers count as lost after 1.4 s whatever the setting.

**Not tried.** Count them as lost only when that host's silence has outlasted the patience.

**Test.** `tests/bugs/crashes/patient_cut_resets_idle_next_owner.py`
