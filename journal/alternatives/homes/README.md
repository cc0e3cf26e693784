# Designs for homes that lost

The entries that link to each patch have its results. `knobs.patch` applies to commit `a5e49123`. Guests and agents then read numbered switches from one mapped file, and the benchmark
changes them between turns, with the load still running. It also has the bar for every long computation that [Go that fans out](../../go-that-fans-out.md) gave up.

```sh
truncate -s 8192 /tmp/nwknobs && chmod 666 /tmp/nwknobs
sudo AB="usual 26=1 0=3" TURNS=16 PAUSE=0.15 LEN=0.3 build/bin/nearwire bench go-mesh --load 40 --quota 0 --turns 0 --rounds 1
```

| Switch | Design |
|---|---|
| `0=N`, `2=1`, `3=N` | N homes, or none for -1; nobody may leave them; N cores in each |
| `1=1`, `13=1` | The whole process leaves for a new thread; or when a thread asks for its affinity |
| `4=1`, `5=N` | No `SCHED_BATCH`; time slices of N µs |
| `7=1`, `11=1`, `12=1` | No yields; no spins; no seats |
| `8=N`, `9=1` | A turn is late after N times as long; nobody leaves for its CPU time |
| `20=1` | Go's silences are timed by the wall clock |
| `26=1` | No vigils |
| `25=1` | Go stays at home for its collections |
| `27=1`, `28=1,29=1` | A program that computes still has its wake-ups held; computing never bars a solo |
