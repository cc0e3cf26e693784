# Ways to wait under Go's netpoller

`switches.patch` applies to commit `523d118`. The environment chooses among the options of
[go-scheduler.md](../../go-scheduler.md):

```sh
git checkout 523d118 && git apply switches.patch && make
sudo K_p=1 build/bin/nearwire bench go
```

| Variable | Option |
|---|---|
| `K_s=1`, `K_s=200` | Never spin in a blocking poll; always spin for 200 µs |
| `K_n=N`, `K_y=N` | Before a blocking poll, nap for N µs; yield N times |
| `K_b=N`, `K_c=N` | Report at most N events from a blocking poll; from an immediate one |
| `K_k=1` | Do not ask the kernel at each immediate poll |
| `K_u=N` | Yield for N µs before a futex wait |
| `K_p=N` | Yield up to N times after an empty immediate poll. `K_q=1`: without looking again |
| `K_e=N` | Yield after every Nth empty read |
| `K_z=1 K_d=1` | Yield after an empty read if the doorbell has no news. `K_m=3`: once for each poll. `K_j=8`: unless reads are under 8 µs apart |
| `K_t=1` | Stay on TCP, as a control |

## Wake-ups

`wakes.patch` applies to commit `9809f2a`, and has the options of [go-wake-ups.md](../../go-wake-ups.md).
`slices.py` compares them. Its program is the benchmark's with `sliced-gopher.patch`, which adds a histogram in shared
memory, rests between requests, a live heap and a handler that computes in parallel.

```sh
git checkout 9809f2a && git apply wakes.patch sliced-gopher.patch && make
CGO_ENABLED=0 go build -o gopher src/bench/go/gopher.go
sudo PATH=$PWD/build/bin:$PATH slices.py "$PWD/gopher --protocol=http" tcp nearwire K_B=1 K_x=1,K_d=50,K_f=1
```

| Variable | Option |
|---|---|
| `K_a=1` | No yields. `2`: after an empty poll. `3`: after an empty read |
| `K_b=N`, `K_c=N`, `K_k=1`, `K_s=1`, `K_t=1` | As above |
| `K_o=N` | An immediate poll gives a thread the connections that it had last time, or else N others |
| `K_B=1` | `SCHED_BATCH` for the whole program |
| `K_S=N` | A timer slack of N µs |
| `K_x=1` | Redirect futex, nanosleep and sched_yield. All below need it |
| `K_C=1` | `SCHED_BATCH` while parked. `2`: while napping. `4`: in a blocking poll. They add up |
| `K_d=N K_f=1` | Hold every wake-up. Make one every N µs, and one when a thread parks. Without `K_f` the program hangs |
| `K_p=1` | Hold the wake-ups that follow a poll until the next call. `2`: each woken thread then wakes the next. `K_q=N`: one every N µs |
| `K_w=20 K_y=64 K_z=7` | Hold wake-ups during a nap of up to 20 µs. `K_v=2`: only those of a thread that has just used a ring. `K_M=N`: the nap takes N µs |
| `K_D=N K_A=500 K_y=8` | A thread that parks wakes itself after N µs, and is not woken before |
| `K_u=N`, `K_e=1`, `K_e=N` | Yield N times before parking; yield once, or nap N µs, after it |
| `K_h=2`, `K_h=3`, `K_h=N` | In place of the nap before a steal: yield; spin; nap N µs |
| `K_m=N` | The monitor thread naps for at least N µs |
| `K_n=N` | Nap N µs before a blocking poll |
