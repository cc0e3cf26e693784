# A full host's worker took long to return

A model found it, as an independent tester of release 0.3.0. With 1,000 idle VMs a reload left the host without an agent
for many seconds, and a hand-back meanwhile reset its connection.

**Cause.** Two steps grew with the square of the number of VMs. Each VM's survey asked after every process id given out
since the shared listing, and the worker's own threads use up ids. Each restored VM was also given a list of every young
address to look for.

**Fix.** The surveys keep one listing up to date between them, which brought the time to 2.6 s on three busy cores. Past
50,000 pairs of VM and address, each VM lists all its sockets once instead, which brought it to 1.1 s. Putting the lists
off until the worker was ready was tried first. It was ready after 0.7 s, and was then killed as hung while a thousand
threads copied them.

**Test.** `tests/bugs/agent/full_host_worker_takes_long_to_return.py` shows it.
