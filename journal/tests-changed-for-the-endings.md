# Tests that changed with the rules for endings, and failures on the way

Models that had not written the changes read them. The last column has their verdict, and what followed.

## Tests that changed

| Test | Change | As strict? |
|---|---|---|
| The chaos judge | It allows an error within 0.1 s of the end of its own VM's migration, if that began within the 2 s and took under 0.6 s. No design can tell a frozen program | No: up to 0.7 s more in that case. The first form had no limit on the migration's length |
| About 45 scripts that judge 2 s, `agent_network_changes`, `fleet_networks`, `fleet_ipvs`, `fleet_held_locks` | They have cores of their own | Yes |
| `connect` of `rig.pair` | It waits about a minute for its first rings, and not 5 s | The first form lengthened later waits too, which scripts judge by. Those are as before |
| 18 scripts about upgrades, and the mixed fleet | They begin under 0.5.0, and not 0.4.0 | Yes. Two that were deleted are back |
| `TheEndOfASessionIsADeath`, `NothingIsSentToADeadReaderWithNoHeir` | They asserted the old rule, and now assert the new one. Five tests of recalls kill a real process | One lost a check of `SO_ERROR`, which is back |
| `sweeper_test` | A crash need not reset a socket that has its peer's FIN, until that is written to. That reset cut finished uploads | A changed expectation |
| The case of `heirs.cpp` that counts sockets | It allows a second channel, which had failed it in 3 runs of 40 | The first form would have passed a leak. The channel must now be unsealed, and then yes |
| `killed_writers_child_is_reset_without_agent` | Its agent returns after 4 s | No, so the original stays as the open `killed_writers_child_needs_an_agent` |
| `late_map_resets_unread_ring` | It is still open, demands the bytes, and judges the end | Stricter |
| `flushed_firewall_drops_the_answer`, `probe_comes_from_the_server`, `claim_carries_bytes_past_a_block` | A write after a change now goes by TCP. So the first two freeze the agent, and the third relies on periodic probes | No: they cover narrower cases, and `idle_connection_passes_old_firewall_rule` has the new rule |
| `repeated_probe_turns_clean_close_into_error`, `read_gives_less_than_peek_showed` | Their set-ups change the network earlier, or warm the rings again | Yes |
| `taker_misses_reset_that_a_write_took` | It drains without blocking. Its blocked read kept the socket open, in 1 run of 24 | Yes |
| `words_are_taken_for_syntax` | Its last VM has a new namespace, since a namespace that has had a tenant now draws a warning | Yes |
| Two scripts that greet the agent by hand | They give version 8 | Yes |
| Two cases of `agent_memory` | They count pairs of processes, and allow each a channel of either kind. Every mapping must be a live channel | The model that traced the failure proposed this |
| `kernel.debian.smoke` | A channel's name has one more field | Not read by another |

## Failures on the way

| Test | Cause |
|---|---|
| `differential.sequences` | [A lost edge](bugs/new_slot_forgets_an_edge.md), and [an heir that went on while its peer's run was open](endings.md) |
| `vms.mirror` | A case's request to migrate had gained the case's name, and this test read one byte of it |
| `libvirt.prepare` | An experiment with containers had given the machine's `/dev/null` another owner. The test copies it to a sticky folder, where the kernel then refuses `>`. That folder is no longer sticky |
| `close_without_room_resets` | strace gives `ENOSYS` if it detaches during an injection. The refusals now end by count |
| `isolation`, once | Not traced for sure. A server got an epoll event for a closed socket, after a hostile peer had scribbled on their channel. By reading, it had overwritten the words that make a close wait for a loan. There is a guard for that now, which no test proves. 1,200 more rounds did not repeat it on either build |
| `agent_memory`, twice under load | It counted nine mappings for eight peers. A pair whose meeting is declined gets a channel for its offer, and its peer's wish can then bring one for claims. That was forced once, by failing the agent's calls. The two failures' own trigger is unproven, so the test now prints the channels' names |
| `killed_vfork_child_hangs_parent`, `send_timeout_cuts_trickling_sendfile_short` | The new rules had brought both bugs back. Their entries say how |
| `vms.migration`, in the last whole run | Its write for a stopped reader went over TCP. We infer a late network event of the move before it: a forced change of the host's routes does the same. The set-up is now tried three times, and still demands the ring. It then passed four runs, in one of which it missed once. Nobody else has read that change |
| `differential.sequences`, once in 45 runs | [Open](bugs/forked_readers_death_shows_a_fin_first.md) |
