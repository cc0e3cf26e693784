# Descriptor numbers are skipped

**Found by.** A model had read it in the code, and another showed it.

**How it showed.** A program with a connection on rings opened 5,000 files, and some were not given the lowest free number.

**Cause.** The guest's own descriptors lie [just under 4,096](../private-descriptors.md).

**Not fixed.** They must have some numbers. Moving one out of the way needs a look before every call that makes a descriptor, and other threads may be
asleep on it. Giving them all up as the program comes near would be simple, but would take every connection of a server off its
rings as it passes 3,500, to help no program that we know.

**Test.** `tests/bugs/programs/N56_descriptor_numbers_are_skipped.sh` is expected to fail.
