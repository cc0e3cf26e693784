# Tests that can fail

## The problem

A review of 0.5.0 broke the product in two ways, and counted the bugs' scripts that still passed. With no program able to start, 20 of 30 that use `compare` did.
With every agent drained, nine scripts about rings did, in a sample of 60. Such scripts could not guard a redesign.

## What we chose

**A comparison demands plain TCP's output.** `compare` matches the whole of it against the header's `Prints`, and demands the status 0 unless that names another. The Python rigs already did as much.

**The runner demands ring bytes** of every fixed script, unless its header's `Ringless` says why it needs none. `tests/bugs/ring_witness.py` is the script's parent, and reads the agents' totals and the programs' mailboxes.

| Other option | Why not |
|---|---|
| Each rig asks `status` at the end | Not built. There are nine rigs, many scripts end with their agent stopped or killed, and a question makes an agent do work that some scripts count on its not doing |
| Count pairings and not bytes | A connection can have a slot and never use it. We accept pairings only of a worker that has ended, since it may not have counted their bytes |
| Start a script again if it had no rings | It would hide scripts that only hope for them |

## The experiments

For the first, `lab exec` failed for every program. For the second, the broker refused every offer, as a drained one does.

| Broken product | Scripts | Passed before | Passed after |
|---|---|---|---|
| No program starts | All 57 fixed ones that use `compare` outside QEMU | 25 | 0 |
| Every agent is drained | 60, drawn at random from the 425 that use rings and need no QEMU, installation or older release | 7 | 0 |

One of the 60 waits for its rings for minutes, and we stopped it both times. The demand for ring bytes refused exactly the seven that had passed.

## What the first pass found

Of 904 fixed scripts, 407 used no ring on the working product. Most are about tenants, containers, crash errors and the loader. We judged them by their descriptions, and read the doubtful ones.
About twenty test a cure that keeps a program on TCP. Those cannot show that their set-up would have had rings, though most share it with scripts that do.

Three scripts tested less than they said:

| Script | What was wrong |
|---|---|
| `hand_back_forgets_saved_syn_and_pending_connect` | The cure for its first fault keeps the socket on TCP, so the second was never tried. It now also runs without that option |
| `closefrom_spins_on_private_descriptors` | Both ends were in one process, which gets no rings by default |
| `two_blocked_fault_signals_get_through` | It had its own copy of `compare`, and passed with no program able to start |

## Scripts that hoped for their rings

The demand must not fail by chance. So we ran the 432 scripts that had used rings with a broker that holds every round of offers for a second.

| Outcome | Scripts | What we did |
|---|---|---|
| Passed with rings | 380 | Nothing |
| Passed with none | 33 | 17 are about rings, and now wait for them. They pass with that broker. 16 must hold on either path, and say so |
| Failed by their own checks | 19 | Nothing. They cannot pass without rings, but a second's delay fails them, as it did before |

## What we got wrong

- `NEARWIRE_EAGER=patient` seemed the easy way to wait. With both ends in one thread, the first call waits for 20 s for an end that cannot run.
- Waiting on each of twenty connections used up a script's time. Two such scripts now wait only on their first.
- The witness's pipe first lay among the scripts, and one script copies that folder.

## A second look at the excuses

We ran about 100 scripts that had `Ringless` with the demand forced on. Fourteen had rings on most runs, or were meant to. They now wait for them, and have lost the excuse.
`no_error_if_container_dies_while_agent_is_down` seemed to be one more, but only its stopped worker's pairings had counted. Its stream never leaves TCP.

For a cure that keeps a program on TCP, the control could show that the set-up gets rings. Nine of 18 such controls do. The others stay on TCP too, and the eight that we tried on release 0.5.0 do so there.
We tried making `tail.sh` wait for rings in those scripts as well. No control gained any, and one took 65 s in place of 6, so we took that back.

## What is left

One byte on one ring satisfies the demand, so a script with several connections must still check the one that matters. Open bugs and controls are not watched.
