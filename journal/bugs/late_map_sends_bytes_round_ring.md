# A late socket map sends bytes round a ring

**Found by.** A model, while [trying to break the fix for socket maps](../breaking-maps-and-backstop.md).

**How it showed.** Another process put a socket that was on rings into a map. The map sent "a" by it, its program then wrote "b", and the peer read "ba".
A map that forwards what arrives got nothing, since the peer went on writing to a ring that nobody read. 0.4.0 does not notice such a map either.

**Cause.** Only the socket's holder can ask whether it is in a map. It asks every 64 ms if it is busy, at its first call in each second if it is quiet, and never if it makes no call.

**Attempts.** A reader that waits now hears of the map's bytes and seals the rings, and a quiet writer looks sooner. That narrows the first case.

We then built [a question before each ring write](../alternatives/last-rows/README.md). With it the first case came out right 10 times of 10, against 1 of 10 without.
The script still failed, on its second case, in which the socket in the map makes no call. A `write` on rings took 511, 580 and 621 ns, where we had reckoned on 0.3 µs more. Without the question it took 50 and 60,
and 1,923 in one run that we did not look into. Plain TCP's took 5,600 to 7,700. It is not in the product, because every write would cost ten times as much and half of the fault would stay.

For the second case we [built a watcher](../alternatives/remaining-faults/README.md) beside the agent. It borrows the socket ten times a second, asks it, and has the rings sealed if it is in a map.
The peer wrote "a", and "b" a second later. Each row came out so in three runs of three.

| | "a" is written | The map forwarded |
|---|---|---|
| Plain TCP | At once, or after 1 s | "ab" |
| No watcher | At once | Nothing |
| The watcher | After 1 s | "ab" |
| The watcher | At once | **"b"** |

It turns a stall into a silent gap, since no program of the map ever sees bytes that have entered a ring. A quicker notice, even from the kernel, would only shorten that window.

We also tried to keep other maps out, by holding the socket in two maps of our own whose programs pass everything. A map with a program for sends or arrivals could then not take it, which would break a tracer.
A map with no program still could, and that is enough for the first case. Neither cure is in the product.

[The proof that TCP is empty](rewriters_bytes_are_overtaken.md) is in the product, and the script still fails. That proof is made as a run on a ring begins, and this map comes in the middle of one.

Under [the backstop](../backstop.md), `pidfd_getfd` is refused, so only a BPF program can put such a socket in a map.

**A late reset.** Bytes that a map sends during a run now [end the connection](../unannounced-bytes.md). In the first case the reader gets `ECONNRESET` and no wrong byte, where TCP gives "ab".

**The recall.** [It has cured the second case](late_map_forwards_nothing.md). It cannot cure the first, since the reader may have taken the overtaking bytes before anybody could recall them.

**What is left to try.** We know of nothing. Only a question before each write could be in time.

**Test.** `tests/bugs/networks/late_map_sends_bytes_round_ring.py`, an expected failure.
