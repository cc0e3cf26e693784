# An entry point of mode 0744 did not start

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A non-root container whose entry point only root may execute ended with 126.

**Cause.** runc still has `CAP_DAC_OVERRIDE` when it executes. The launcher no longer had it.

**Fix.** The launcher is added only if the user's own permissions let it search each folder and execute the file. [The entry on entry points](../entry-points.md) has the rule.

**Test.** `tests/bugs/containers/entry_point_with_owner_only_x_bit_is_refused.py` and `tests/containers/test_entry_points.py`
