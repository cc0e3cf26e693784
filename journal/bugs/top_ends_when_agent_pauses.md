# `top` ended when the agent paused

A model saw it, as an independent tester.

**How it showed.** `top` exited at a restart of the agent, or when that was silent for 5 s. With several hosts it went on, but by reading, its next screen
then showed all that the silent host had ever counted as one interval's traffic.

**Cause.** Any failed sample ended the command. Rates were the difference of two sums over whichever hosts had answered.

**Fix.** A failed sample prints its cause, and the next screen covers the gap. Only a failure of the first sample, or of the last that `--count` allows, ends
the command with an error. Rates count only the hosts that gave both samples.

**Test.** `tests/bugs/monitoring/top_ends_when_agent_pauses.py`, and `tests/agent/rates_test.cpp`.
