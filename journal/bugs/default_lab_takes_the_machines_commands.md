# A lab named `default` took the machine's commands

A model found it by reading.

**How it showed.** `agent drain` succeeded and left the machine's own agent alone, even once the lab's agents had gone.

**Cause.** A lab's folder was enough to choose its agents, and a command to none of them succeeded.

**Fix.** A lab that is not named and has no agent left yields to the machine's agent. If both run, a command that changes something asks
which is meant. Reports still show the lab, as the README's tour expects.

**Test.** `tests/bugs/agent/default_lab_takes_the_machines_commands.py`
