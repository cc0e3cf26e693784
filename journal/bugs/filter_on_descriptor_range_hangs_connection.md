# A filter on a range of descriptors hung a connection

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** An inherited filter refused `shutdown` only on descriptors from 512 up. The connection went to rings, and both ends waited for ever.

**Cause.** The trial gave each call the descriptor -1. The guest keeps its bells at high numbers, and a bell is a `shutdown`.

**Fix.** The trial's child closes its descriptors, and rings a bell at every number below 4,736, where the guest's lie unless the program has over 1,024 of its own. It tries that and 15 other calls at numbers that grow by half, up to a million.
Looking at each bell's result would have come too late for a filter that kills.

**What is left.** A narrow range between two of those samples still passes.

**Cost.** About 5,300 more calls, once in each process that has an inherited filter and needs the trial.

**Test.** `tests/bugs/sandboxes/filter_on_descriptor_range_hangs_connection.sh`
