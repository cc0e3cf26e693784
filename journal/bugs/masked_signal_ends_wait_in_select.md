# A masked signal ended a wait in `select`

**Found by.** A model, by reading the code.

**How it showed.** `pselect` gave `EINTR` for a signal that its own mask blocked.

**Cause.** `poll_by_select` refused to sleep for any held signal, where the other sleeps heed the wait's mask.

**Fix.** They all ask `blocks_all_held`.

**Test.** `tests/bugs/signals/masked_signal_ends_wait_in_select.py`
