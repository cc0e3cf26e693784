#!/usr/bin/env python3
"""Usage: paths.py TRACE SECONDS

Records the steps of the Larkspur of switches.patch, which has TRACE as LARKSPUR_TRACE. Follows each request
through the call that came back last, and splits each hop by the receiver's counts of time run and queued.
"""
import bisect
import collections
import mmap
import struct
import sys
import time

STEP = struct.Struct("qQQIIqqq")
with open(sys.argv[1], "r+b") as file:
    trace = mmap.mmap(file.fileno(), 0)
began = time.monotonic_ns()
struct.pack_into("QQ", trace, 0, began, 0)
time.sleep(float(sys.argv[2]))
count = min(struct.unpack_from("QQ", trace)[1], 2_000_000)
struct.pack_into("Q", trace, 0, 0)
steps = sorted(each for each in STEP.iter_unpack(trace[32:32 + count * STEP.size]) if each[0] > began)

Step = tuple[int, ...]
at: dict[tuple[int, int], Step] = {}
own_steps: dict[int, list[Step]] = collections.defaultdict(list)
children: dict[int, list[int]] = collections.defaultdict(list)
requests: dict[tuple[int, int], list[int]] = collections.defaultdict(list)
for step in steps:
    now, call, other, process, kind, *_ = step
    own_steps[process].append(step)
    at[kind, call] = step
    if kind == 1:
        children[~other % 2**64].append(call)
    if kind == 2:
        requests[process, other].append(call)


def path(calls: list[int]) -> list[Step]:
    call = max(calls, key=lambda each: at[6, each])
    inner = path(children[call]) if call in children else []
    return [at[3, call], at[4, call], *inner, at[5, call], at[6, call]]


rows = []
for (process, due), calls in requests.items():
    try:
        chain = [at[2, calls[0]], *path(calls)]
        running = queued = longest = 0
        for one, two in zip([(due, 0, 0, 0), *chain], chain):
            earlier = bisect.bisect(own_steps[two[3]], (one[0] + 1,))
            span, since = two[0] - one[0], own_steps[two[3]][earlier - 1] if earlier else ()
            ran = min(two[5] - since[5], span)
            running += ran
            queued += (own := min(two[6] - since[6], span - ran))
            longest = max(longest, own)
    except (KeyError, IndexError):
        continue
    total = chain[-1][0] - due
    rows.append((total, running, queued, total - running - queued, longest, chain[0][0] - due, due))
rows.sort()
n = len(rows)
print(n, "requests; us in all, running, runnable, the rest; longest wait for a core; before the first call")
for name, part in ("typical", rows[n * 45 // 100:n * 55 // 100]), ("slowest 1%", rows[n * 99 // 100:]):
    print(name, *(round(sum(row[column] for row in part) / len(part) / 1000) for column in range(6)))
print("p50, p90, p99, last", *(rows[(n - 1) * share // 100][0] // 1000 for share in (50, 90, 99, 100)))
moments = collections.Counter((row[6] - began) // 20_000_000 * 20 for row in rows[n * 99 // 100:])
print("the slowest by the ms at which they began", sorted(moments.most_common(8)))
