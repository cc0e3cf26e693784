# A socket leaves its slot before it gains a holder

**This design has been replaced** by [the recall](recall.md).

This replaces [rings that outlive a child](rings-outlive-a-child.md), and the search for holders in [discovery](discovery.md).

## The problem

Testers found about twenty ways in which 0.3.0 lost bytes, or gave a clean end of file after lost ones, when a socket was forked, executed,
passed or taken. Each had a small cause of its own, and each cause was a conclusion drawn from the absence of evidence: no lock on a bell,
so no child needs the ring; no descriptor found in `/proc`, so no other holder; no answer in 50 naps, so the bytes are safe.

## What is done

**A fork ends rings.** The parent seals them and saves the unread bytes, and the child inherits the copy and no channel. Saving needs no
turn: a thread that is reading the ring finds it frozen and reads the copy. Room is mapped before the ring is frozen, so with no memory
the fork fails with `ENOMEM` and the connection is as it was.

**A socket that has changed hands stays on TCP.** Only forked relatives return to rings, by their marks and a permit that a hand-over
removes. A socket that was never shared needs no mark, so it runs on rings where AppArmor refuses locks. If such a socket forks with unread
bytes, they are handed back first.

**Nothing depends on a forecast of the next holder.** `exec` and passing always hand unread bytes back. If no agent does that, a
wrapper takes the socket's place: a guest opens it, any other code gets `ECONNRESET`, and the other holders keep the connection. The forecast
that chose between [a parcel](parcels.md) and a hand-back now only shortens the wait at an `exec`. Parcels that 0.3.0 leaves at an `exec` are still opened.

**A FIN is clean only on proof.** A writer whose reader has neither read its ring nor got reset-on-close waits a second at most, and its
socket is then in doubt. The doubt is in memory and in parcels, and the *proof* is the mark, so a lost or refused mark is on the safe side.

That alone failed five older tests, in which a parent forks with the agent frozen and then only waits for its child. Nobody brought the child
proof, so a clean close read as a reset. A child that is born in doubt therefore gets a read-only mapping of the channel's control pages.
A hostile child could grow that with `mremap` and read the pool, but only after a fork that met an absent agent. A pipe filled by `vmsplice`
would show just the words, but some container profiles refuse that call. An `exec` has no such view, so it waits 5 s for proof.
[The last byte](the-last-byte.md) has since replaced that mapping.

**One gate** keeps calls out of a hand-back. A caller sets a shared mark and then looks for a request, and the holder that asks does the two the
other way round. A caller gives a request half a second to begin, and then withdraws it.

## Options

| Option | Verdict |
|---|---|
| Mend the search for holders | A descriptor can lie in any namespace or Unix queue, so no search is complete |
| Clear freed chunks, and let children keep the channel | A child could still read its parent's open connections |
| Give a child only the control pages | `mremap` grows a mapping |
| Reset-on-close for a slot's whole life | A process that was killed after writing 2 MiB delivered 128 KB, where TCP delivers all |
| A shared lock for calls, and an exclusive one for the holder that asks | Simpler, but a stopped holder then blocks the others, and a frozen agent blocks them for 5 s |
| A mark of doubt, removed on proof | Where marks are refused, a child would believe every FIN |
| `SO_OOBINLINE` for a slot's whole life | It keeps the first of two urgent bytes when the ring has unread bytes, as TCP does. But it also keeps it when the ring is empty and the reader idle, where TCP drops it. Programs that probe a connection with an urgent byte would then put stray bytes in the stream, with no fault at all. This is from the kernel's `tcp_check_urg`, and was not run |

## What it costs

- A process uses TCP for a connection while a forked child holds it. Redis fell from 683,000 requests a second to 41,000 during a
  snapshot when this rule was first tried. Programs that start helpers by `vfork` or `posix_spawn` lose nothing.
- Servers that are executed for each connection, and workers that are passed connections, get no rings. Nor does a connection that was
  inheritable when its process executed a helper.
- An `exec` takes about 10 ms for each inheritable socket with unread ring bytes, even if the next program has a guest. With the agent
  frozen it takes a second. Passing such a socket takes 5 s while the agent is away.
- While the agent is away, one fork can wait a second, and one `exec` 5 s. If the next program then sends nothing, the peer's clean close
  can read as `ECONNRESET`.
- A reader that holds its socket's lock can delay a seal by a second, where it was 50 ms.
- The messages' version is raised. A running program of 0.3.0 keeps its bytes and can migrate, but gets no new rings.

## Tests that changed

| Test | Change | Reason |
|---|---|---|
| `Child.*LeavesItOnRings`, `Child.ThatUsesOneConnectionLeavesAnotherOnRings`, `Child.CannotSeeTheConnections*` | They demand rings once the child has gone, and the first four were renamed | A fork ends rings |
| `Child.ThatHasClosedASocket*`, `SharedEpoll.ChildThatOnlyHoldsTheSet*` | No rings are demanded of a socket that the child still holds | The same |
| `Exec.Into*`, `Exec.WithAnEmptyEnvironment`, `Spawn.*`, `Heir.*`, `Passing.*`, `Taking.FromAnotherProcess*`, `Child.AndItsProgram*`, `SharedEpoll.AnotherProgramGets*` | The closing exchange demands TCP, where it demanded rings | The socket has changed hands |
| `Exec.AgainAndAgainWithTheStreamsInherited`, `Death.OnUnreadBytesResetsAWriterThatOnceSpawnedAProgram`, `Passing.LeavesAnUrgentMark*`, `test_passed_copies.py` | They do not wait for a return to rings | The same |
| `test_an_idle_child_leaves_its_parents_records_alone` | It looks for the parent's record, and not for rings | A fork ends rings |
| `test_a_socket_that_a_process_passes_to_itself_is_a_duplicate` | It no longer counts the holder's marks | A socket that has changed hands has none |
| `heirs.pml`, the simulation's heir, `state_test.cpp`, the ring's fuzzer | They model freezing and the permit in place of heirs. The model is now `holders.pml` | Heirs are gone |
| Four cases of `pairing_test.cpp`, and one of `backlog_test.cpp` | Deleted. `Heir.*` and `Passing.*` check the bytes of such sockets | They tested the search, which is gone |
| `test_hand_back.py` | Each round makes a new connection | A socket that has changed hands has no ring bytes to hand back a second time |
| `test_a_program_under_nearwire_gets_the_socket_as_it_is` | It also runs with the agent paused, and only then demands an untouched socket | With an agent, the bytes are now handed back |
| `test_an_inherited_connection_is_taken_up_only_once_it_is_busy` | Renamed. It demands that the heir is redirected at once, and no rings | An inherited connection stays on TCP, and its errors need the guest |
| `Epoll.ChildWaitsOnAnInheritedSet`, `SharedEpoll.*ProgramHearsOfSocketsThatItLacks`, `Confinement.AThreadThatVisitsAnotherNamespace` | They exchange bytes after the hand-back, and demand no rings there | A rebuilt socket cannot be [proved a pair](proving-a-pair.md), so it stays on TCP |
| `VforkChild.SeesUnreadBytesInEveryWay`, `Limits.NoneAtZeroCostsAChildAByte` | They go on with a new connection after a hand-back | The same |
| In `tests/bugs`: `false_eof_on_rebuilt_shared_socket`, `taker_gets_old_bytes_again`, `child_reads_closed_connection_in_pool`, `main_thread_exit*` | Their checks of which path is in use follow the rules above | Those sockets are now on TCP |
| `hand_back_swallows_reset*` | Its shutdown comes after its sleep | A shutdown now seals both rings |
| `second_urgent_byte_drops_first.py` | It repeats a refused send | `second_urgent_byte_is_refused.py` still demands TCP's result, and is open |
