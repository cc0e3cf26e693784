# An independent check of the recall

## The problem

[The recall](recall.md) had been tested only by its authors, and its models have one direction and no errors. So a model that had written none of it
read the code for races, kept a record of its own, and checked the ported tests. All runs were on a machine of 32 cores with a load of 40 to 220.

## What was found

Nearly every fault had one root. **The kernel reports a socket's error once, and afterwards gives every reader an end of file.** The recall makes that
one error stand for a killed writer's unread bytes, and it added calls that take the error.

| Fault | Found by |
|---|---|
| [`SO_ERROR` or a failed write takes the reset, and a child or a splice skips the ring](bugs/taken_reset_hides_killed_writers_bytes.md) | Reading. The record met it within 10 s too |
| [A splice skips a ring whose writer was killed in its recall](bugs/splice_skips_bytes_of_writer_killed_in_recall.md) | Reading |
| [A child's reset reads as its killed parent's clean end](bugs/childs_reset_reads_as_killed_parents_end.md). It had been listed as a needless reset | Reading |
| [A parent's close undoes its child's `SO_LINGER`](bugs/parents_close_undoes_childs_linger.md) | Reading |
| [The agent's recall takes the error from a child](bugs/agents_recall_takes_reset_from_child.md) | Reading, after one false end in the record that no other cause explained |
| [A close on bytes that were seen and then recalled sends a FIN](bugs/close_on_recalled_bytes_reads_as_clean_end.md) | An outside soak, once in 20,394 ends |
| [A close that resets drops the bytes that it has just recalled](bugs/reset_on_close_drops_acknowledged_bytes.md) | Reading. It showed only on a link of 100 Mbit/s, and not on one of 1 Gbit/s |
| [A reader that is killed in a refill leaves a clean end](bugs/reader_killed_in_refill_leaves_clean_end.md) | Reading the cure of another fault, and then a kill at each system call |
| [A read gives fewer bytes than a peek has shown](bugs/read_gives_less_than_peek_showed.md) | The outside soak, once in 17,160 ends |

These guesses were wrong:

- A killed writer's one reset can be lost, where a FIN is sent again. The reader still gets its end once packets pass again. `migration.full_rings` checks that.
- The flag that [outlasts a dump](resets-through-a-dump.md) might have turned a killed writer's end back into a reset after a migration. It did not.
- A writer was stopped at each system call of a spill and a close. Then either VM moved, and the writer went on or was killed. About 165 such runs gave no wrong byte and no false end.
  A writer that is stopped in its own recall, parted from its reader and then killed leaves a reset in place of its bytes.

## The record

`tests/chaos/test_mortals.py` differs from the two older soaks in one way. A timer sends `SIGKILL`, so an end dies at any instruction, also inside the guest.
Each end notes in a mapped file what it has sent, is sending and has read. Ends fork, execute programs with and without Nearwire, pass their sockets, splice and abort.
The same judge passes plain TCP.

| Promise | Check | Result |
|---|---|---|
| Every byte arrives once and in order | Each read is compared with what the peer wrote there | No wrong byte in any run |
| No silent truncation | An end of file needs every byte that a write had confirmed, and a peer that closed or was killed | In runs with kills, 23 of 12,700 conversations broke it at first. None of 55,000 did after the first cures |
| A migration or an absent agent costs no connection | An error needs a killed or aborting peer | None without one |
| No call blocks for ever | Every end is gone within 60 s | No hang |
| Programs see TCP's errors | Counted, and not judged: resets for the peers of killed ends that had read everything | None of about 2,800 for a peer that kept its socket. For one that changed hands or spliced, 19% at first and 5% with [the refill](bugs/killed_writers_bytes_miss_next_holder.md). TCP had none |
| A crash gives an error within 2 s | The outside soak | The median was 0.2 s. Of about 1,300 errors, eight took up to 2.7 s, each while the agent was frozen |
| A VM leaves with 256 KB in a ring | `migration.full_rings`: both directions, full send buffers, stopped programs, and an agent killed before, at and after its send | All 14 cases pass |
| The main job stays on rings | `nearwire demo`, and Redis through a save | The shop had 100% of its bytes on rings while its VMs were together, and 95% with one away. Redis sent 13 MB beside two saves, and none by TCP |

A first version put 16% of its bytes on rings, since a new channel has no room for a burst. A third of the conversations now rehearse each burst, and about half of all bytes use rings.

The outside soak has threads, epoll and Go, and 16 kinds of fault. Its first runs had no wrong byte, and 149 needless resets of [a killed parent's child](bugs/childs_reset_reads_as_killed_parents_end.md).
Those went once the agent recalled from the child's socket, and the child waited for an agent's successor. It still resets connections in a partition of over 1.4 s, as the manual says. Twice a reader stood still for about a second
while an agent was away, and we did not trace either. Its program that changes hands also ran against musl, with 9,499 changes and one reset, of a killed parent's child just after the agent's kill. Rings carried 1% of those bytes.

## The last record

At commits 0745bdb6 and 94123638, with a load of 180 to 210, the record had 10,412 conversations under 185 pairs of moves, 239 kills of the agent and 181 freezes. It had no breach.
The outside soak, without partitions, had 10,590 ends and 9.8 GB, with no wrong byte, false end or needless reset. The shop again had 100% of its bytes on rings. Two things remain:

- Of 378 errors for a crash, 13 took up to 2.3 s. In each the agent's supervisor had been killed too.
- Twelve readers stood still for 0.7 to 1.3 s with bytes owed, two of them with no fault nearby. Several did so at the same moment, which suggests a lack of cores. But 35 s on plain TCP at a load of 163 had none, and we did not trace them.

## The ported tests

We read every change to `tests` but for the models and the simulation. Two builds with a planted fault then showed which tests can still fail.

**A guest that never falls back to TCP for a call that it cannot see.** The loader's scripts passed for the wrong reason, since their server's close recalled the bytes.
A later close is not enough, for the agent recalls a still ring after a second. Killing the server would reset clients that rightly go to TCP a moment later.
So the client peeks, and its read may then not wait. With the planted fault 18 of 18 scripts fail. The six that need the emulator pass, and were not run with it.

**An agent that never recalls a still ring.** That recall could hide any lost request as a delay of a second or two. Of 129 fixed scripts that use ring bytes, four failed without it.
Two rely on it by design. `exec_beside_writer_leaves_abortive_linger` and `exit_beside_writer_resets_clean_close` showed a guest that asked for its peer's recall in place of its own.

| Test | Verdict |
|---|---|
| `failed_hand_back_resets_every_holder` | It allowed one more outcome. It now allows no reset |
| `test_a_wait_for_a_recall_stalls_no_other_thread` | Weaker, and not listed as such. It passed if the other thread was stalled for all of the guest's wait. Its ticks must now fall inside that wait |
| Every script that needs bytes in a ring | It failed if a busy machine let the agent recall them first. That now counts as a missed moment, and 15 in a row still fail |
| Those whose writer now waits in a call | Weaker, as [their list](recall-tests-of-sockets.md) says. An open bug has the idle writer |
| `keepalive_ends_request_to_paused_peer` | Accepted. A recalled request is one that was sent a moment later, which TCP allows |
| `test_a_reader_in_a_memory_cgroup_is_not_charged_for_its_unread_bytes` | Weaker, since its rings were empty when it measured. It now needs a whole mebibyte in a ring |
| `Adoption.ARequestForARecallThatWasLostIsMadeUpFor` | Its run is empty, so it checks the linger and no bytes. Left so |
| The tests of repair mode, notes and refills of a queue | Rightly deleted with their subject |
| The rest | As strict as before, or expected failures with an open bug |


## Tests that changed with the later fixes

These verdicts come from reading each change. The tests that this check itself changed have had no second reader.

| Test | Verdict |
|---|---|
| `uwsgi_reload_truncates_downloads` | Accepted. A writer that waits is now always found waiting. It still passed with a guest that never widens a send buffer, which is another fault than its own |
| `test_rerouting.py`, five cases of a recall through a map that has a program for sends | Weaker. The reset that they now allow or avoid has an open script, and a changed byte still fails |
| The generated sequences, after a peer's kill and a change of hands | Weaker, and by more than is needed. In 48 cases of our own, a forked, passed or executed holder got exactly what TCP gives. The excuse later grew to two more kinds of close, and two open scripts show what it hides |
| The same, with one more edge and one repeated reset | Weaker. Neither can hide a lost byte |
| `exec_after_upgrade_and_remove_resets`, `earlier_releases_program_is_reset_while_departed` | Weaker. A running program of 0.5.0 may get a reset, as the changelog says. A gap still fails |
| `test_idle_child.py`, three cases of a killed parent beside a frozen agent | Weaker than in 0.5.0, since the agent must now come back. They ask for the right answer |
| `interrupted_checkpoint_leaves_vm_departed`, `restart_in_backup_leaves_vm_departed` | Weaker only after the link is cut, and an open script has that |
| `Ending.InALongWriteLeavesTheErrorToAChildForkedEarlier` | Its bytes are no longer in a ring. `killed_writers_bytes_miss_next_holder` covers that |
| `childs_reset_reads_as_killed_parents_end` | It always failed once a child waited for a frozen agent. The agent now comes back, and a third case with no agent reaches the child's reset |
| `hands.py --heirs` | Its count of ring users is easier to meet, since one-byte messages now count. Its checks of bytes are the same |
| `apparmor_fails_fork_and_pidfd_getfd`, `StoppedRead.*`, `EndedChannel.*`, `Recall.ADeadWritersRunEndsOnItsHeirsSocket`, `shortened_go_deadline_fires_late`, `kernel_tls_keys_fail_after_fin`, `new_worker_forgets_ended_channels` and the other tests of upgrades | As strict or stricter, except that the first one's writer now waits in a call |

We also read [the reset that lasts through a dump](resets-through-a-dump.md) and the commits 22126757, e1fee556 and 27ee74c2, and found no fault. We ran no CRIU for that.
