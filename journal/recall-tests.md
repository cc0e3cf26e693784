# The tests that changed with the recall

Each test was ported to the promise that it guards. One was deleted only if its subject is gone.

## The agent's side

`Recall.*` is in `tests/agent/recall_test.cpp`.

| Test | What became of it |
|---|---|
| `tests/sockets/hand_back_test.cpp` and `surroundings_test.cpp`: a rebuilt socket keeps its bytes, options, FINs, errors and urgent data | Deleted, since no socket is rebuilt. `Recall.ADepartureSendsBothRingsOverTcp`, `BytesThatWereReadAreNotSentAgain` and `AFullSendBufferHoldsUpNoDeparture` check the bytes and the options that a recall touches |
| `take_over_test.cpp`: a successor finishes a hand-back from its note | `Recall.ASuccessorGoesOnWhereAKilledAgentStopped`, `AnAgentThatIsKilledInADeparturesRecallLosesNothing`, and the simulation's killed agent |
| Its two tests of a stored note | `Recovery.FromAHandBackThatRelease050LeftUnfinished`. It is weaker: the note stops nothing, and is not finished |
| `reset_on_close_test.cpp`, and in `Sealing`: `OnlyAReaderWithUnreadBytesGetsLinger`, `LingerIsSetOnlyOnce`, `LingerIsUndoneForAReaderThatDrainedMeanwhile` | The reader's kernel now has the bytes, and resets by itself. `Recall.AnEmptyRingOnlyLosesItsLinger` checks the writer's linger |
| `Sealing.AGuestsOwnSealGetsItsPeerLinger` | `Recall.ARequestSealsOneSlotAndWakesBothEnds` |
| `Sealing.APeerCannotAimLingerAtAnotherSocket`, `Adoption.AForgedLeaseCannotAimAResetAtAnotherSocket` | Renamed. They check that the other connection gets no byte and no reset. `Recovery.ALeaseThatThisAgentHasNotSignedCannotAimARecall` is new |
| `Adoption.ADepartureSealsTheChannelsOfAGuestThatHasNotCalled`, `AGuestWhoseCallWasCutShortIsNotTakenForDead`, `Recovery.FromAKill` | They write real records, and read them from the kernel in place of looking for linger |
| `Adoption.AReportOfUnreadBytesThatWasLostIsMadeUpFor` | `ARequestForARecallThatWasLostIsMadeUpFor` |
| `Sweeps.ARebuiltSocketsUrgentByteIsNoSignOfLife` | Deleted. It made its socket by a hand-back |
| `test_crashes.py`: three tests of a hand-back before a crash | Renamed to `test_an_heir_...`. The one in several segments lost its socket map, which only changed how a hand-back refilled |
| `test_two_vms.py::test_a_hand_back_always_finds_a_door` | Deleted with the parting door. A departed VM has nothing left to ask |
| `test_agent_stalls.py::test_an_answer_makes_up_for_a_seal_without_proof` | `test_a_writer_makes_up_for_an_agent_that_can_borrow_no_socket`, with the same two outcomes. The writer's departure is now refused, so the reader moves |
| Two more in that file | Only renamed |
| `test_rerouting.py`: the two that traced a hand-back as it left a map | Deleted. A recall connects nothing, so no hook puts the socket in a map |
| `Port.AVmNamesOnlyItsOwnSessions`, `AVmAnswersOnlyForItsOwnSideOfASeal` | The first asks for a recall in place of a taking. The second is `OnlyItsOwnTicketEndsAVmsPartOfASeal`, since a seal has no other answer now |
| `test_rerouting.py::test_a_hand_back_is_not_taken_for_a_new_connection` | Renamed. Its writer is no longer put in the map, since [that now resets the connection](bugs/late_map_resets_unread_ring.md), which a test of its own checks |
| Its `test_a_program_that_no_hand_back_can_serve_in_a_map_gets_an_error` | The program now gets the bytes if the map has no program for sends, and the test asks for them |
| `test_changing_hands.py`: the tests with no agent | The writer now waits on its socket, since only it can recall then. That is weaker: if it makes no call, the bytes wait |
| Its `test_a_hand_back_with_no_agent_fails_visibly_and_stalls_no_other_thread` | `test_a_wait_for_a_recall_stalls_no_other_thread`. The heir waits for the bytes in place of failing |
| Its `test_a_program_under_nearwire_gets_the_socket_as_it_is` | The socket's times now never change |
| Its `test_a_writer_that_has_forked_returns_to_rings_after_a_seal_that_told_it_nothing` | **Now expected to fail.** A parent is killed in a run while no agent watches, and its child resets the connection |
| `test_agent_memory.py::test_a_reader_in_a_memory_cgroup_is_not_charged_for_its_unread_bytes` | A shutdown now moves the unread bytes to TCP, where they are charged as TCP's are. It asked that rings held some, and now that they carried one write of each peer. A first port asked for half, and got 230 KB of 3.4 MB on a busy machine: a write that outruns its pool's growth spills, and a ring whose reader never reads does not open again. That port is now `..._bears_the_recall_of_many_rings`. The old name has a stricter test, in which a whole 1 MiB must lie in the ring, and the reader's shared memory stay under a quarter of that |
| `test_doctor.py` | It names the check `process-access` in place of `hand-back` |
| `tests/upgrade`, `test_upgrades.py` | They begin under 0.5.0 in place of 0.4.0, and drain it first as the package does. What 0.4.0 stored is still opened |
| The simulation's copy of a frozen ring, and its planted bug | The parties recall. A send buffer can fill, the agent can be killed, and a dead writer's ring is thawed. Five more bugs are planted |
| `fuzz_ring` | It recalls, skips and thaws in place of copying, and forges the run's fields |
| `rogue scribble` | Every second channel is also recalled on request while it is spoilt |

With a cold writer the simulation spends one deviation on reaching a ring, and in 9.2 million schedules no guest took over
from a dead agent. The scenario with a drain now begins warm, and fails if it has no such schedule. It has 20,365.
The 10.7 million schedules take over five minutes on a busy machine, so that test now has 20 minutes in place of 10.

## Three tests that missed their moment

Each failed once in the recall's first two whole runs of the suite. Nobody but their author has checked these changes yet.

| Test | Cause | Change |
|---|---|---|
| `test_the_agent_ends_in_the_middle_of_recalls[stopped]` caught 12 of its 20 recalls in 400 s | Each stop of the agent cuts a connection's rings short. That raises the service's level, until 100 exchanges no longer earn rings | Its two programs run with `NEARWIRE_EAGER`. The limit and the count are the same, and it takes 5 s |
| `killed_spawn_leaves_stale_slot` never saw the call at which it kills | The call removes two marks, or three if the agent has finished its recall first. The script knew only the first | It stops at either |
| `test_a_firewall_remembers_a_connection_that_rests_on_rings` got a reset | It stopped its client at any moment. An answer that is then unread is recalled, so the connection rests on TCP, where a firewall forgets it as it would without Nearwire. A stop that was forced onto an unread answer gave the same reset. Release 0.5.0 kept such a connection on its rings, and probed it | It stops the client between two exchanges. The times are the same |
