# Old suspicions about holders and hand-backs

**Partly replaced.** The hand-backs and hand-overs that this speaks of have given way to [the recall](recall.md).

A model that reviewed release 0.3.0 listed these from the code and the journal. Each was looked at again after
[the new rules](changing-hands.md). A name is a script in `tests/bugs`.

| Suspicion | Finding | Test |
|---|---|---|
| A departure is confirmed on a promise of reset-on-close | The promise is gone | `false_eof_after_promise_of_killed_agent` |
| A writer counts its bytes safe after 50 naps if its dead reader has a child | No wait ends in "safe", and no child has a ring | `false_eof_after_killed_reader_and_child` |
| Nobody sets reset-on-close for a dead reader's idle child | The fork has set it, with no agent | The same, and `migration_during_kill_resets_childs_connection` |
| The probe for an error behind a FIN guesses for a rebuilt socket | When it cannot tell, the guest reports the reset | `false_eof_on_rebuilt_shared_socket` |
| A seal goes on after 1 s with no reset-on-close | It does, and the writer then takes a FIN for a reset. An answer from the reader now counts as proof, so the reset is needless only if that reads on in another host and sends nothing | `false_eof_after_promise_of_killed_agent`, and `test_an_answer_makes_up_for_a_seal_without_proof` |
| A splice and a new holder get the same bytes | A splice saves the bytes first | `splice_and_new_holder_resets` |
| A writer's `exec` with no agent drops the connection | It [guards its own bytes](the-last-byte.md) | `writers_system_call_resets_with_agent_away` |
| A hand-over beside a half-closed reader gives up without reset-on-close | A reader sets that before its own FIN | Those of [its death](bugs/half_closed_readers_death_is_late_or_unseen.md) |
| A clean close is a reset after a parent's death and a migration | No child has a ring | `migration_during_kill_resets_childs_connection` |
| A hand-back that finds no agent resets the connection | [Only the call or the holder fails](bugs/failed_hand_back_resets_every_holder.md), as a rule | `failed_hand_back_resets_every_holder` |

## Three that could not be shown

**A seal wakes no sleeper whose bell the agent cannot borrow.** That is so, but the sleeper has nothing to read until its peer's next call, which
rings the channel's own bell, or until a FIN or a reset, which it watches for. The test is
`test_a_seal_leaves_no_reader_asleep_whose_bell_the_agent_cannot_borrow`. It rests on the bell still working after a migration, as it does
between namespaces of one kernel.

**A rebuilt socket with one data segment is taken for silent.** It still has no date. But [a peer is now asked](asking-before-a-reset.md) after
such a socket is first seen and before it is reset, and an answer is a second segment. This is from reading.

**A holder can use repair mode if the agent dies in a hand-back.** It can, until the next worker starts. `TakeOver.AHolderGainsNothingFromRepairMode`
gives it all that time: no packet of its gets out, and the successor ends the mode. It can keep a port of its own VM from others meanwhile.

## The reset as a peer closed

Soaks of an earlier release had [resets with bytes lost](agent-under-load.md), just as one end closed. They were put down
to the kernel's limit on orphaned sockets, and the logs that could prove it are gone.

The mechanism was now run on Debian's Linux 6.1 in an emulator, on plain TCP with no Nearwire. A socket was closed with 12,000 bytes written to a
slow reader. Below the limit all arrived, and then the end of file. With `tcp_max_orphans` exceeded 2,048 arrived, and then `ECONNRESET`, and the
kernel logged the line that both machines had. So that limit alone gives all that was seen, and it gives an error and no silent loss.

One bug of Nearwire's that has since been fixed has the same look: [a linger that was left behind](bugs/killed_reader_leaves_reset_on_close.md). It
needs a killed child that shared the socket. Neither can be ruled out for those runs.

We then tried to bring it back on today's code, on overloaded cores. In 818 connections a writer closed with 1,038 bytes unread in a ring: with no migration, just before its reader's, or just after either end's.
Every byte arrived, and then the end of file. No host crashed in that run, as two had in the soak.
