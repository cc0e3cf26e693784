# The scripts of forks, sockets and waits after the recall

## The problem

Many scripts in `tests/bugs` stopped a program inside a mechanism that [the recall](recall.md) has removed. Such a script either reaches no verdict,
or passes without having met its trigger. We ran the 287 scripts of `fork_and_exec`, `sockets`, `epoll`, `descriptors`, `signals` and `memory` that need no
emulator, and read each one that failed or that named such a mechanism.

## What was deleted

| Script | Why |
|---|---|
| [killed_spawn_mixes_saved_bytes](bugs/killed_spawn_mixes_saved_bytes.md) | No bytes are saved. `killed_vfork_child_hangs_parent` kills the child at each of its system calls |
| [refused_option_is_set](bugs/refused_option_is_set.md) | No option is refused for unread bytes. `option_fails_while_agent_is_frozen` checks that it is set |
| [late_map_misdirects_hand_back](bugs/late_map_misdirects_hand_back.md) | No queue is refilled. A recall is an ordinary send, and `test_no_recall_in_a_map_misdirects_a_request` covers one in a map |
| [late_map_misdirects_large_hand_back](bugs/late_map_misdirects_large_hand_back.md) | No queue is refilled. A recall is an ordinary send, and `test_no_recall_in_a_map_misdirects_a_request` covers one in a map |
| [late_map_misdirects_urgent_hand_back](bugs/late_map_misdirects_urgent_hand_back.md) | No queue is refilled. A recall is an ordinary send, and `test_no_recall_in_a_map_misdirects_a_request` covers one in a map |
| [late_map_misdirects_refilled_send_queue](bugs/late_map_misdirects_refilled_send_queue.md) | No queue is refilled. A recall is an ordinary send, and `test_no_recall_in_a_map_misdirects_a_request` covers one in a map |
| The slow reader's half of [fork_keeps_slow_readers_low_mark](bugs/fork_keeps_slow_readers_low_mark.md) | A reader no longer lends room, so only a burst raises the mark |

## What was ported

Most now stop the program at the recall's `sendmsg` or at another mark, or wait for a killed writer's reset where they waited for its FIN.
These ask for less than they did:

| Scripts | What they no longer ask | Where that is shown |
|---|---|---|
| `exec_of_high_descriptor_resets_with_agent_away`, `exec_without_marks_or_agent_fails`, `frozen_agent_holds_closed_socket_open`, `joiner_without_agent_loses_sockets`, `hand_over_beside_timer_waits_for_agent_for_ever` | That an idle writer's bytes reach the next holder while the agent is frozen. The writer now waits for its answer, or the agent comes back | [An open bug](bugs/idle_writers_bytes_wait_for_agent.md) |
| The third case of `doubt_drops_dead_peers_bytes` | That a killed writer's bytes reach the next holder. A reset in their place passes, and a clean end does not | [An open bug](bugs/killed_writers_bytes_miss_next_holder.md) |
| `keepalive_ends_request_to_paused_peer` | That keepalive ends a connection whose request was still in the ring at the pause. That request is recalled and is then in flight, so TCP's retransmissions time it. The script now pauses after the recall | Nowhere |

## A wrong guess

`child_without_socket_misses_event` and `epoll_set_passed_on_by_heir_hears_nothing` seemed fixed. They passed only because they waited two or three seconds,
in which the agent recalls any ring that stands still. They now wait with a timeout of 0, which is enough on TCP, and stay open as delays.
Any other script that gives an event two seconds or more can be satisfied in that way.

The loader's scripts that use `scenarios/tail.sh` have a like weakness, which we have not cured. Their server closes after its last bytes, and that recalls them.
So a read that goes round the guest now gets every byte. They still show that nothing is skipped, but no longer that the guest saw the call. That would take an unseen write behind unread ring bytes.

## The differential tests

| Test | Change |
|---|---|
| The generated sequences, after a peer's kill, or its reset behind unread bytes | **Weaker.** Once the survivor has let another holder or a `splice` at the socket, a difference ends the sequence. A read must still give TCP's bytes or an error |
| The same, with an edge-triggered watch | **Weaker.** Ring bytes may raise one extra edge with a true mask, since [not every echo of a recall can be proved](bugs/hand_back_raises_an_extra_edge.md). The fixed cases allow none |
| The same, after a fork and a reset | **Weaker.** A holder's read may get the reset [once more](bugs/taken_reset_hides_killed_writers_bytes.md) |
| `Ending.InALongWriteLeavesTheErrorToAChildForkedEarlier` | The server's bytes are recalled before it is killed |
| `test_absent_agent.py`, the writer that is killed with its last byte in hand | It is killed at its recall's send, and the reader must get every byte |

The sequences found four faults of the first draft. A `sendfile` or a `splice` to a killed peer gave `EPIPE` one call early. A write after a shutdown could succeed behind that peer's reset.
A `splice` from a socket did not wait for the recall if the program had spliced into it before. And a held reset was reported twice after the socket had been passed.
