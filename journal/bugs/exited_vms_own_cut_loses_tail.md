# A cut of an exited VM's own link loses its last bytes

**Found by.** A model, as tester. It was a stated limit, and release 0.5.0 has it too.

**How it shows.** A server writes 2 MB, closes and exits, and its VM's process ends with it. The VM is then off the network for a few seconds. The reader gets part of the bytes and `ECONNRESET`, where plain TCP delivers all.

**Cause.** The VM's host gives it up after 1.4 s with no answer to a ping.

**Why it is open.** Until the link returns, the agents see exactly what they see when a VM is killed and then unplugged, and that reader is promised its error within 2 s. So no rule can keep both promises for a cut of 2 s.
We considered two signs, by reasoning only. The exit status of `--pid` is known only to its parent. A link that has been deleted cannot return, but fencing often only takes it down.
Waiting longer for VMs that have answered since their end would move the fault to those errors.

**Test.** `tests/bugs/crashes/exited_vms_own_cut_loses_tail.py`
