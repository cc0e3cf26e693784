# Bytes that nobody announced end the connection

A writer announces each write to TCP, so the reader's kernel should get nothing during a run on the ring. [A late map](bugs/late_map_sends_bytes_round_ring.md) or
[a rewriter](bugs/rewriter_adds_the_bytes_that_it_holds.md) can send it bytes all the same. Release 0.5.0 checked for that only as a run began, and otherwise delivered them after the ring's.
So the stream could be out of order with no error. Neither bug has a cure that costs less than a system call for each message, and the rewriter has none at all: their entries have the arguments.

## What we do

| Who | When | Costs |
|---|---|---|
| The reader | Before it reads the kernel during a run | Nothing, unless the kernel has news |
| The reader | Before it reads the ring, if the kernel has news. Its upkeep now asks for bytes too, in the `poll` that it made anyway | Nothing |
| The writer, or the agent | As any run ends, it [compares the run's count with the kernel's](bugs/overtaken_bytes_end_cleanly.md) | One system call for each run |

The second row is the only part that is a cure. A reader that has made no call for 4 ms gets the reset before any byte that is out of order. A busier one can get such bytes first.

## The price

A map that sends into a quiet connection used to work, and [now resets it](bugs/late_map_resets_quiet_connection.md). Four tests expected those bytes, and now expect the reset.
The reader cannot spare that case. The rewriter's held bytes also come to an empty ring, after any delay, and the two look the same there.
The writer could spare it if it knew when the map first sent, but `TCP_INFO` tells only of the last time.

## What we did not do

- **Reset whenever the counts differ.** A tracer that adds a header to each write makes them differ, and its stream is in order. So the writer compares only if it has itself sent nothing since the run began.
- **Compare at the seal.** A child, a taker or the agent may rightly have written by then, so at first we compared only for a socket in a map. Inside the recall nobody can have.

## What stays silent

The writer's kernel knows nothing of a rewriter's bytes, so nothing is noticed if it holds them until the run is over. A last count in the slot would not tell those from a tracer's headers.
Nor is anything noticed if the writer is killed before its kernel has sent the third party's bytes.
