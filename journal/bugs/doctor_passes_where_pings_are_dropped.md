# `doctor` passed on the very host that drops pings

**Found by.** A model, as a lead from [the first fix](doctor_passes_with_pings_blocked.md).

**How it showed.** Only the other hosts' `doctor` failed.

**Cause.** It pinged only the others.

**Fix.** A host that has others also pings its own fleet address, unless its loopback link is down.

**What is left.** That ping comes in by loopback, so only another host sees a rule that spares that link.

**Test.** `tests/bugs/monitoring/doctor_passes_where_pings_are_dropped.py`
