# Why the recall has not landed

The recall replaces the hand-back. A writer's socket sends nothing while its ring has unread bytes, and the writer or the agent sends those
again over TCP when the connection leaves its ring. It is on the branch `recall`, whose `journal/recall.md` has the design and what was rejected.
[A patch](alternatives/recall.patch) holds a copy, and its first lines say how to apply it.

## Where it stands

The branch has 85,150 lines in `src`, against 91,869 here, and lists 73 open faults against 89. That count flatters it, since some of its regressions
below have no script, and nothing that needs QEMU or CRIU has run on it.

Both Spin models pass and catch their 20 planted bugs. The short chaos run and the tests of stores and web servers pass. The soak of changing
hands found no wrong byte. Some 740 bug scripts have run on one build of it or another. Running them and reading the code against the models
found a silent gap, several false ends of file and three hangs in the first draft, and those are mended.

## What it does worse than the hand-back

| Case | The recall | Cure to try |
|---|---|---|
| A writer is killed with bytes unread, and the reader's child or next program reads | A reset in place of those bytes | None within the design. Only repair mode can put bytes into a closed socket |
| A parent is killed in a run with its own bytes unread, or while no agent runs, and its child goes on | A reset | The agent recalls from the child's descriptor. It now does so only for an empty ring |
| The agent is away and the writer makes no call | The next holder's bytes wait | None within the design |
| A socket map takes the writer after a ring write | The map acts on the recalled bytes, and can change them with no error | Look for a map before each recall, and reset |
| A reader is slow after a fast start | The send buffer that grew for the ring stays large, so a writer can wait over 3 s for room | Keep the rule that counts a socket as writable with 64 KiB of room |
| A new connection writes with nobody reading | It takes 467 KB, where the test wants 800 KB. TCP takes 174 KB | Not traced |
| A recall meets an edge-triggered watch | One extra edge | Let the guest's watch absorb it |
| A killed peer's end | epoll can report it after later bytes of other sockets, and a second holder can get `EPIPE` for `ECONNRESET` | Date a reset as a FIN is dated |
| The agent is frozen in a recall | The writer resets the connection after 5 s | |
| A departure with 600 connections | 7 to 9 ms idle and 18 to 21 ms with unread bytes, against 2 and 3 to 4 ms. Two runs of five each, on a busy machine | Do not borrow a socket whose ring is empty |

The host's own resets for a crashed VM can also reach a partner before the channel has its crash mark, and the partner could read one as a killed
peer's end of file. That is known only from reading.

## What has not run

That is every test that needs QEMU, CRIU or the backstop, the sanitizers, the whole of the lint, and the package's drain at an upgrade. Some differential
cases fail on the rows above. About 20 scripts of the loader pass for the wrong reason there, since the server's `close` now recalls the bytes that they mean to strand.

## The decision

It stays off main until the silent case of the map and the doubt about crashes are cured, and the whole suite has passed on it.
