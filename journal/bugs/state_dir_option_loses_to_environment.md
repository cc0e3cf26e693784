# `--state-dir` lost to the environment

A model found it, as an independent tester of release 0.3.0. With `NEARWIRE_STATE_DIR` set, `agent drain --state-dir B`
drained the other agent.

**Cause.** The option of the parent command won, and the environment sets that one too.

**Fix.** It wins only if it differs from the environment's value.

**Test.** `tests/bugs/agent/state_dir_option_loses_to_environment.py` shows it.
