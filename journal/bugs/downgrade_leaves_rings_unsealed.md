# A downgrade left rings that nobody could seal

A model found it, as an independent tester of release 0.3.0. After going back to 0.2.0 by a reload, bytes went on over
rings that no command governed, and `vm depart` failed.

**Cause.** The outgoing worker left its channels open for any successor.

**Fix.** It asks the program on disk for its layout first, and seals everything unless that is its own. See
[reloads](../reloads.md).

**Test.** `tests/bugs/upgrades/downgrade_leaves_rings_unsealed.py` shows it.
