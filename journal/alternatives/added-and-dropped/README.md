# Cures for added and dropped bytes

`cures.patch` applies to commit `34fa60cc`. `TRIAL` chooses `ask`, `acked`, `keep` or `witness`, and the agent waits before a deletion while the file `$PAUSE` exists.
[The entry](../../added-and-dropped-bytes.md) has the results. Only `witness` is in the product.

As root, from the top of a patched and built repository that has this folder:

```sh
export PYTHONPATH=$PWD/tests/support:$PWD/tests/agent:$PWD/tests/rerouting
here=$PWD/journal/alternatives/added-and-dropped
emulated="/usr/bin/python3 tests/support/emulator.py env PYTHONPATH=$PYTHONPATH /usr/bin/python3 -B"
$emulated $here/added_bytes.py 3 tcp none ask acked
$emulated $here/dropped_bytes.py 3 tcp none keep witness
```

`added_bytes.py 3 tcp none` needs no patch. [`guest_costs.py`](../last-rows/README.md) timed the reads.

To kill the worker after its deletion, give these options to `traced_hand_back` in `tests/rerouting/test_rerouting.py`, and send once strace prints `DELAYED`:

    -etrace=poll,recvmsg -einject=poll:delay_exit=500ms:when=2 -einject=recvmsg:signal=KILL:when=4
