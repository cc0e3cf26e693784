# Designs compared inside one run

Separate runs of one build differed by 30% on shared machines, more than most changes are worth. `switches.patch` applies to
commit `cbf734b`. Every guest then reads its switches from one mapped file, and the benchmark changes that file every tenth of
a second, so the designs take turns on the same processes and connections:

```sh
git checkout cbf734b && git apply switches.patch && make
sudo PATH=$PWD/build/bin:$PATH ./ab.py 30 peak 63=0 3=5,2=27 5=1    # 30 turns each; the first is the reference
```

`ab.py` prints the trimmed geometric mean of each design's ratio to the reference, and its standard error. Two copies of the
reference came within 3% of each other. `ping_pong.c` does the same for a 64 B round trip.

| Switch | Design | Numbers in |
|---|---|---|
| `2=`, `3=`, `26=1` | what a write, a harvest and the kernel's events prefetch | [cache misses](../../cache-misses.md) |
| `20=1` | a connection that is heard twice keeps its mark | cache misses |
| `21=1`, `15=N` | no system call for a change of EPOLLOUT; ask the kernel every N µs on a contended core | [readiness](../../readiness.md) |
| `0=N`, `1=N`, `25=N` | common blocks; a connection's own window, and its window on a busy core, in KiB | [memory](../../memory.md) |
| `5=1`, `8=1`, `9=1` | always sleep; never give up yielding; no short spin | [waiting](../../waiting.md) |
| `16=N,17=M` | a yield longer than N µs lengthens the spin by M | waiting |
| `28=`, `30=N`, `31=1` | when to leave out the short spin | waiting |
| `10=N` | a time slice of N µs, by `sched_setattr` | waiting |

The figures come from two KVM guests on AMD EPYC (Zen 5), Linux 7.3. **Near** had 8 cores to itself and served about 14,000
requests per CPU-second. **Far** gave 8 of its 32 cores while the rest were busy, and served 3,000 to 6,000.

One of these runs died of a division by zero. A switch was read twice, and changed in between.
