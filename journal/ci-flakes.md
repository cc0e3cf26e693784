# Tests that failed now and then

## The problem

Three of five full runs had failed, each in a different test, and one failure stops a release. So the whole suite and the
sanitizer runs were repeated on a 32-core machine that other work kept at a load average of 50 to 190, and the tests were read
for races. No limit was lowered, and nothing is retried.

| What ran | Runs | Failures |
|---|---|---|
| The whole suite, as the fixes went in | 6 | socat 2, curl 1, `bench_scenarios` 1, `raw.go_library` 1, `fleet_crashes` 1. One run lost both pgbench tests to our own slip with the machine's `/dev/null`. **Only the last, at 8ae8bab, was clean** |
| The whole suite on 2 cores, at bcee538 | 1 | `raw.go_library` |
| The sanitizer runs | 6 | None |
| 27 of the shorter tests | 8 each, one 5 | `agent_operations` 1 |
| The short chaos run, CPython's tests, and `fuzz` | 23, 8 and 36 | None |
| Each fuzzer from one growing corpus | 40 minutes, and all but the guest's messages 20 more on later code | None |

## Faults in the product

To find where TCP bytes came from, a temporary patch logged each kernel write with its reason: no slot, ring closed, pool full or
ring full. That settled in one run what guessing had not.

| Seen as | Cause | Before | After |
|---|---|---|---|
| Go's `TestIdleConnChannelLeak` hung, in 1 of about 150 runs of its suite | A thread held up in a harvest put a closed connection's byte count on the socket that had replaced it. A first message of that length then raised no edge | 28 hangs in 58,400 runs, with a random delay planted in the harvest | 0 in 70,480 |
| 10,000 goroutines had 90% to 97% on rings, and once failed | A writer whose reader stalled for 20 ms spilled with 64 KiB in a ring of 1 MiB. It marked its window as wide, and did not try it | 5 to 20 MB of 200 on TCP | At most 0.1 MB in 6 runs |
| Go's `net` suite had 87% | One write of 128 KiB in `TestSendfile`. The writer had asked for a larger pool without waiting, and would not wait for a request already made | 51 of 600 runs | 0 of 400 |
| The same | A write between another thread's publishing a slot and its learning the TCP count went to TCP whole | 19 of 400 | 0 of 400 |
| socat had 73% and 86% | Its worker forks again, so the agent searched 1,900 processes for holders. See [after a fork](after-a-fork.md) | 28 to 121 ms to a slot | 6 to 14 ms |
| `ss` said that a VM was not registered | Commands found agents by their control sockets, which each new worker replaces. `status` left the host out of its totals too | 1 in about 2,800 calls just after a kill | A test removes the socket |

The hang has no test of its own: without the planted delay it took 58,000 connections on a busy machine.

**Wrong guess** for the last: that a reader of `/proc` kept the dead worker's listener open, so that its successor gave up the VM.
21,000 kills, some beside such readers, showed nothing. Asking after every second kill showed it in 82 s.

## Faults in the tests

| Test | Cause | Change |
|---|---|---|
| Redis with BGSAVE | Its share was the saving child's life against the benchmark's. In 48 steps of 21 MB, up to 2.3 MB was sent while the child lived, and at most 0.24 MB more took TCP | Redis's own counter gives the first part, which is left out. The rest must have 97%, not 90%. It had 99.6% or more |
| Both Go tests, in a fresh build only | Each installed the newest Go in the same folder unless `bin/go` was there, which it is a second before the library. Found by reading, and then reproduced | A lock, and a mark once it is complete |
| `packaging` | `cpack`, in the systemd test, overwrites the install manifest. Found by reading | A lock |
| Three of Go 1.19's `net/http` tests | They skip or fail if a goroutine is 100 ms, or 1 ms, late: in 12 of 96 runs on plain TCP | They run by themselves on one thread, and are still compared. 300 of 300 passed |

## Tests that measured their neighbours

These keep their limits and workloads, and no longer share the machine. That adds about three minutes.

| Test | Failure | Why it depends on others |
|---|---|---|
| curl, socat, scp and nginx's reload | curl had 85% once; scp and nginx came down to 92.7% and 90.5% | A new connection uses TCP until it is paired. That took curl 4 to 27 ms, and up to 12.6 MB of its 128 |
| `raw.go_library` | `net/http` came down to 60%, for a bar of 50% | Most of its ring bytes are streams that run for a fixed time |
| `fleet_crashes` | 2.34 s once, against the usual 1.35 s. Not traced | Its clock starts before the lab's command does, on two cores that the demo also takes |
| `bench_scenarios` | pgbench made 35 requests in its second, 30% of them on rings | Every rig takes the machine's last cores. The three tests that make one now take turns |

A bulk writer could wait for its slot, and the shares would rise. We did not build that: TCP moves those bytes meanwhile, and a
writer whose peer is on another host would wait for nothing.

Later, `raw.go_library` passed 46 of 46 runs beside busy loops. But half of the `net` package's bytes were one connection's, which had once missed its slot. The tests
that make the bytes now run 30 more times under the same bar. In 20 further loaded runs the share was 0.98 once, and otherwise 1.00.

## What remains

- When the agent takes over 10 ms to grow a pool, a write spills. At a load average of 135 that hit `TestSendfile` in 23 of 400
  runs, and one such write fails the `net` suite's share. At 65 it never did.
- The 2.34 s in `fleet_crashes` may have been the product's, not the lab's. Running the test alone only makes it rarer.
- nginx's reload has about 94% even on a calm machine, probably because a new connection's first 3 MB reply fits in the kernel's
  buffers before it is paired.
- The tests install from Debian's and conda-forge's archives, and fail if those are out of reach.

## Release 0.3.0 failed CI

Its first submission failed three tests, each of which usually passed. No whole run had passed before it, and one whole run says little anyway:
a hundred tests that each fail once in a hundred runs fail most runs together. So the suite was then run without pause for two hours, in shuffled
shards, on machines of 8 and of 2 cores, with more jobs than cores, and on the sanitizer builds. Every failure was traced before the test was touched.

| Test | Cause | Whose fault | Fix |
|---|---|---|---|
| `systemd` | The container forbids `pidfd_getfd`, so an adopted process had no bell, and a seal cleared its request without waking it. The message, "no bytes on rings", suggested a pairing race. It was a hang | Product | A seal leaves requests standing |
| `Reading.WaitAllFindsItsWayBackToTheRing` | A bulk writer gave up holding for a slow reader, and never came back | Product | [A hold lasts while the reader reads](flow-control.md) |
| `guest.offers` | The threshold for offers sank with time, so a slow run paired more | Product | [It needs traffic too](when-rings-pay.md) |
| `chaos` | A queue of packets that no socket took hid a living host | Product | [Overhearing](overhearing.md) |
| `SharedEpoll.ChildArmsAOneShotAgain`, on 2 cores | A spawned program waited before its parent had brought the kernel's set up to date | Product | That happens first |
| `Signals.CutWaitallShortEvenWithRestart` | By reading: it signalled after 2 ms of sleep, when the bytes could still be on their way. The call then rightly restarts | Test | It signals once the bytes are in the buffer |
| `outside.cpython` | `test_makefile_close` failed on plain TCP and passed under Nearwire. It reads a closed number, which its server thread can reuse | CPython's test | Left out |
| `fleet_protocol` under ASan | It outgrew its 300 s | Test | Four shards |
| `fleet_held_locks` | It crashed after its last test, when a detached sweep logged into spdlog's destroyed registry. The agent leaves by `_exit`, and was safe | Shared code | The logger is never destroyed |
| `agent_operations`, a channel that no socket used | In 9 of 200 loaded runs the socket did get its slot, and an unread byte rightly kept a page. The first guess, that freeing was merely late, still failed 5 times | Test | The server is stopped, so no slot is given. 400 of 400 passed |
| `Budget.IdleMemoryIsGivenBackButNotBlocksInUse` | By reading: it looked between the freeing of the pages and the new grant of the floor | Test | It waits for the grant |
| `Backlog.ARepeatedArrivalOrDepartureChangesNothing` | By reading: it took an earlier write of the state file for its own | Test | It waits for the content |
| `lab_parting`, a process killed at any point | The lab asked whether the process had ended after one of its threads had, and before the last | Lab | It waits up to a second. 3 of 360 loaded runs failed before, and none of 803 after |

Five of the thirteen were faults of the product. Two cores found one that eight never showed.

Three failures of `chaos` are untraced. Under ASan it once found a channel still mapped in an idle program, and the evidence was not kept. Of 359 more runs, five at a time on 8 cores
beside other tests, one ended with 8 descriptors too many in the agents, and in one a stream program did not start.

## The refusal of 6286845a

CI refused it for `differential.sequences`, and its summary did not show the sequence. A loop on overloaded cores then failed 1 run of 12 by [a FIN that showed first](bugs/forked_readers_death_shows_a_fin_first.md), and 2 of 48 by [a stale mark](bugs/heir_reads_a_reset_twice.md). Both are fixed. On 9ff3fe09 it then passed 62 runs of 62, six at a time on busy cores.
There `chaos` passed 19 of 20, seven at a time. `differential/test_cases.py` passed 6 runs, and our time limit cut two more short. A whole run passed 1,451 tests in 32 minutes.

Running fixed scripts at a load of 100 to 400 was the quickest way to find races. It showed three that whole runs had passed: [a mark that the agent removed too early](bugs/child_meets_killed_peer_as_reset.md), [a zero wait](bugs/zero_wait_beside_childs_exec_misses_byte.md) and [a third census](bugs/one_connection_brings_three_censuses.md).
