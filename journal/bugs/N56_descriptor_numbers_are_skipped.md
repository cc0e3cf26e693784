# Descriptor numbers are skipped

**Found by.** A model had read it in the code, and another showed it.

**How it showed.** A program with a connection on rings opened 5,000 files, and some were not given the lowest free number.

**Cause.** The guest's own descriptors lie [just under 4,096](../private-descriptors.md).

**Not fixed.** They must have some numbers. Moving one out of the way needs a look before every call that makes a descriptor, and other threads may be
asleep on it. No attempt was built.

**Test.** `tests/bugs/programs/N56_descriptor_numbers_are_skipped.sh` is expected to fail.
