# What a FIN or a reset stands for

During a run a socket resets on close, so that no FIN passes a ring's bytes. A killed writer therefore sends a reset where TCP sends a FIN, and its reader's guest turns that back.
It did so unless somebody had reported a crash. So [an unreported crash read as a clean end](bugs/crash_before_next_run_reads_as_end_of_file.md), and [a lost reset was never repeated](bugs/lost_reset_of_a_kill_hangs_reader.md).

## The rule

A reset becomes an end of file only on proof that the program died in a living VM, with nothing unread. `src/protocol/channel/end.hpp` has the table. The guest writes an end's `Ending` and the agent its `Fate`, where both used to write one byte.

| Proof | Who has it |
|---|---|
| The peer is dead, and the reset came before anybody could have drawn one | The guest alone, so it needs no agent. The agent stores its verdict before it draws any |
| The reset had come when the worker that saw the death looked | The agent |
| The process never shared the socket, and its VM has outlived it | The agent, which then probes the survivor until a reset comes |

Anything else stays a reset. The reader still gets [every byte that was in its ring](keeping-recalled-bytes.md) first.

## What we did not do

| Option | Why not |
|---|---|
| Drop the reset on close | It would delete all of this. But a holder that we have not foreseen would then read a clean end too early, where now it fails |
| Always wait for the agent's word | Every kill would read as a reset while the agent is away |
| Let the guest tell a drawn reset from an original one | The kernel shows neither its flags nor that the agent has sent a keepalive in the socket's name |
| Leave it all to keepalives that the guest turns on | A sleeping reader never learns of the death, and the program can see the option. They serve only as [a fallback](bugs/lost_reset_of_killed_writer_hangs_next_holder.md) |
| Send the reset again from the dead process's namespace | It needs the addresses as that end saw them, which translation hides |

## Kills with an heir

Four generated sequences differed from the kernel in one run of eight, each behind a killed holder with an heir. Replayed thousands of times on a busy machine, they showed three causes.

- The agent waited 100 ms for the dead peer's reset with the survivor's socket borrowed. If the survivor died or closed meanwhile, its socket stayed open and acknowledged bytes. The agent now sleeps with no loan.
- It took the survivor's own shutdown for reading for the peer's FIN, and judged too early.
- It let the heir go on before the survivor's run was over. The heir has no ring, so it took the survivor's death in that run for a reset. It now keeps its marks until then, for 300 ms at most.

They are among the fixed sequences in `tests/differential/sequences/generate.cpp`. A loan can still outlast a kill for as long as the agent's thread is kept from its core.

## What it costs

Nothing on a connection's path. A lost reset takes 0.2 s or more to repair, as a lost FIN does, and needs the agent. [After a fork it stays a reset](bugs/forked_writers_lost_reset_stays_a_reset.md).
