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
