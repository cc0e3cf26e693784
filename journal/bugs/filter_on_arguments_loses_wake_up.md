# A filter on arguments cost a wake-up

**Found by.** A model had read it in the code, and another showed it.

**How it showed.** Under an inherited filter that refuses `shutdown` only for `SHUT_RD`, a connection went to rings and then hung.

**Cause.** The trial gave each call arguments of -1, and a bell is such a `shutdown`.

**Fix.** The trial also makes the wake-ups and their waits with their real operations. A filter that allows only certain arguments already failed it.
One that refuses only a range of descriptors needed [a later fix](filter_on_descriptor_range_hangs_connection.md).

**Test.** `tests/bugs/sandboxes/filter_on_arguments_loses_wake_up.sh`
