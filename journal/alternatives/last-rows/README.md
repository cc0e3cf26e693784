# Cures for the last rows of lost bytes

`cures.patch` applies to commit `0b6631c3`. `TRIAL` in a program's environment chooses one of the guest's cures, and the patched `nearwire backstop attach` adds two hooks.
Only the hooks are in the product, in a later form. Each entry has the results and the reason.

| Cure | What it does | Entry |
|---|---|---|
| `TRIAL=search` | Searches the descriptors at a last `close` with unread bytes | [An unseen `dup`](../../bugs/unseen_dup_outlives_ring_bytes.md) |
| `TRIAL=ask` | Searches at a last `close` if the hook says that the socket has another reference | The same |
| `TRIAL=cookie` | Compares the cookie in every call on rings | [An unseen `dup2`](../../bugs/unseen_dup2_is_noticed_late.md) |
| `TRIAL=map` | Asks before every ring write whether the socket is in a map | [A late map](../../bugs/late_map_sends_bytes_round_ring.md) |
| The two hooks | Turn back an unseen `splice`, `sendfile` or `execve` | [The backstop](../../backstop.md#hooks-for-splice-and-execve) |

As root, from the repository's top, with `$OLD` an unpatched `nearwire`:

```sh
export PYTHONPATH=$PWD/tests/support NEARWIRE=$PWD/build/bin/nearwire NEARWIRE_LAB=trial
here=$PWD/journal/alternatives/last-rows
TRIAL=search tests/bugs/run.py unseen_dup_outlives_ring_bytes
TRIAL=cookie /usr/bin/python3 $here/guest_costs.py
/usr/bin/python3 $here/under_hook.py cases $OLD
cc -O1 -static $here/hook_costs.c -o /tmp/program   # or bystander.c
/usr/bin/python3 $here/under_hook.py costs $OLD /tmp/program
```

The times are medians of 4,000 calls of 64 bytes, or of 9 closes. They come from three alternating runs of the patched build, on a busy machine. No service's throughput was measured.
The hooks ran only as `lsm` programs, on Debian's 6.1.
