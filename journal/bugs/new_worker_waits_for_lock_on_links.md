# A new worker waited for the kernel's lock on links

Our own test runs showed it. Twice an agent took 10 s or more to start on a busy machine, and we wrongly suspected the disk. A model that tested real programs
then saw two hosts' workers take 20 s, which held up a migration. At last the control of `killed_worker_leaves_dead_sockets_answering` failed, and printed its
stacks: a thread of the new worker was in `unshare`, under `register_nexthop_notifier`.

**Cause.** Each worker made a network namespace for its bells, and served nobody until it had one. That takes the lock on links many times over, and each time
it queues behind every other namespace that is being made or deleted.

**Fix.** The worker leaves the namespace with its supervisor, as it does the control socket, and the next worker takes it.

**What remains.** An agent's first worker still waits, and so does each worker under a supervisor of 0.4.0. We weighed serving at once and refusing new channels until the
namespace is there. That would trade a rare wait for late pairing after every start, and a missing capability would no longer stop the start.
Restoring VMs lists their addresses, which takes the lock before Linux 6.9.

**Test.** `tests/bugs/agent/new_worker_waits_for_lock_on_links.py` shows it.
