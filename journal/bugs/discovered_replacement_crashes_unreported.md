# A discovered VM's crash went unreported

A model found it, as an independent tester of release 0.3.0. Its address had overlapped another's for a moment, and its
partners got no error when it crashed later.

**Cause.** A change to one VM can change which addresses another has beyond dispute. The fleet was told only of the
first.

**Fix.** The fleet is told of each VM whose addresses change.

**Test.** `tests/bugs/crashes/discovered_replacement_crashes_unreported.py` shows it.
