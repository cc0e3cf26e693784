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

`shared-cores.patch` applies to commit `7f2f954`, and its `ab.py` shuffles the designs in each turn. `sweep.sh` runs one series, and
`phase.cpp` times a bare ring with each offset between the buffers.

| Switch | Design | Numbers in |
|---|---|---|
| `7=N`, `11=N`, `12=N` | the longest spin, the spin on a contended core, and the yield that counts as useful, in µs | [waiting](../../waiting.md#too-many-spinners) |
| `8=1`, `10=N` | no forced sleep; a hit on a contended core earns N µs less its spin | waiting |
| `1=1,61=1`, `2=1` | reads and writes on TCP, and epoll_wait, go round the guest. It loses bytes once a ring is used | [traffic on TCP](../../traffic-on-tcp.md) |
| `15=1`, `16=1` | a set with no rings spins too; a write on TCP prefetches its socket | traffic on TCP |
