# Wide families outlasted their setting

**Found by.** A model, as an independent tester.

**How it showed.** An operator turned `wide_families` off, and reloaded. Workers that could not read each other's memory went on sharing a channel, even for new connections.

**Cause.** A new worker adopted every open channel, and nothing said under which setting its families had been formed.

**Fix.** The channel's name says so, and a worker that has the setting off seals it. Guests cannot change that name. To compare the desks' kinship again would spare a few channels one seal,
but would read `/proc` for every process during the recovery.

**Test.** `tests/bugs/isolation/wide_families_outlast_their_setting.py`
