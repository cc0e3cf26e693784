# Switches for the hearth

`switches.patch` applies to commit `255e5a0`. Guests and agents then read numbered switches from one mapped file, and the benchmark changes them
between turns. [Sizing the hearth](../../sizing-the-hearth.md) has the results. Its earlier tables used the same switches on the planner of `a184589`.

```sh
sudo AB="base 0=2,9=9999 0=-1" TURNS=5 build/bin/nearwire bench load --load 40 --seconds 1 --paths tcp,nearwire --json
```

Each turn's figures name their `design`.

| Switch | Design |
|---|---|
| `0=N`, `1=N`, `2=N` | N homes, or none for -1; N cores in each home; a mean wait of N µs |
| `4=1` | No `SCHED_BATCH` |
| `6=`, `7=`, `11=1` | Always (1) or never (2) hold bells; never (1) or always (2) yield; never spin |
| `8=N`, `9=N`, `15=N` | A turn is late after N µs; leave at a lateness of N, where a late turn adds 4; stay away for N ms |
| `14=1` | Hear channels by their bells alone |
| `17=1` | Leave even an overfull hearth |
| `18=1` | The agent may run on the homes |
| `19=A,20=B` | Services A to B − 1 share one home, and the rest another |
