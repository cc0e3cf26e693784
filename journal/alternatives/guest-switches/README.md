# The guest's losing designs

`switches.patch` applies to commit `347b5d4`. It builds every design below into one library, chosen by the
environment, so that runs differ in nothing else:

```sh
git checkout 347b5d4 && git apply switches.patch && make
sudo K_m=1 build/bin/nearwire bench --paths nearwire
```

| Variable | Design | Numbers in |
|---|---|---|
| `K_m=1`, `2`, `3` | always sleep; always pause; always yield (`K_c` microseconds, 50 by default) | [waiting](../../waiting.md) |
| `K_h=N` | at most N spinning threads on the host | waiting |
| `K_b=N` | wake-ups held back for up to N microseconds, and merged | waiting |
| `K_n=1`, `K_e`, `K_r`, `K_u`, `K_j` | ways of telling a CPU hog from a busy peer | waiting |
| `K_k=N` | ask the kernel's epoll set every N microseconds; 0 is every turn | [readiness](../../readiness.md) |
| `K_w=N` | an event loop's window, in KiB | [memory](../../memory.md) |
| `K_s=N` | copy with `rep movsb` from N bytes | [moving up and spilling](../../moving-up-and-spilling.md) |
| `K_t=N` | offer a connection after N calls | moving up and spilling |

The figures come from four 8-core KVM guests on AMD EPYC (Zen 5), Linux 7.3, called A to D, one run of 2 or 3 s each.
Plain TCP used BBR there. Their hosts had other tenants: the same build gave 5,736 and 7,659 requests per CPU-second minutes apart on C. So
compare within a column, and believe a difference only if it shows in most columns. D and C were the noisiest.
