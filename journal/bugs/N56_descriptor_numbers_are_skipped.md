# Descriptor numbers were skipped

**Found by.** A model had read it in the code, and another showed it.

**How it showed.** A program with a connection on rings opened 5,000 files, and some were not given the lowest free number.

**Cause.** The guest's own descriptors lay just under 4,096, and stayed there.

**Fix.** The guest [gives way](../private-descriptors.md#giving-way) when the program comes within 32 numbers of them. A few can still be skipped.

**Test.** `tests/bugs/descriptors/N56_descriptor_numbers_are_skipped.sh`
