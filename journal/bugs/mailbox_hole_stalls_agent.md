# A hole in a mailbox stalls the agent

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** An unprivileged process maps its mailbox 700 times and punches a hole in it. The agent's main thread waits for 1 to 2 s in a page
fault, and with it other VMs' migrations.

**Cause.** The kernel makes a fault in the hole wait until the punch is over, and the main thread touches each mailbox's first page.

**Fix.** None; this is open. `F_SEAL_FUTURE_WRITE` forbids holes, but also the writable mapping that every later agent needs. A limit on the size
would pass the script, but a guest can grow the file afterwards or map it more often. Asking `mincore` first leaves a race that the guest can repeat.
The cure is to touch a VM's memory only on that VM's thread. That includes the seal of every channel, which has the same hole and must stay in one
order with pairing. No byte is at risk, and the supervisor replaces a worker that stalls for long.

A second try made the memfd immutable, which tmpfs allows from Linux 6.0 on. That does forbid holes, and old and new mappings stay writable. But a new
worker then cannot open the file for writing, nor can 0.3.0's after a downgrade, so neither could seal it. It also forbids the mode that marks a channel as sealed, and the
agent's own freeing of blocks. Each time that the agent lifted the flag for those, the guest could begin a punch.

**Test.** `tests/bugs/guards/mailbox_hole_stalls_agent.py`, which is marked as open. Its Hello has the present version, and it checks that the agent
accepted it
