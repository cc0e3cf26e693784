# A dead worker's taps delayed its successor, and so a crash's error

A model found it while tracing the late errors of the first soak (N103). One restart of a worker in five took 0.5 to 0.9 s, where the
others took 0.15 s. With 80 VMs on the partner's host, a kill or a reload 0.9 s after another host's crash gave the error after 4.5 to 4.7 s.

**Cause.** While a host is in doubt, the worker has a packet socket in each VM. Closing one waits for a grace period of the kernel's, about
40 ms there. The successor waited until all of the dead worker's descriptors were closed, one by one. So a restart was slow only when a
verdict was near, and no test of a restart alone showed it.

**How it was traced.** The kernel stacks of young workers, sampled every 10 ms, showed the wait for the predecessor's lock. Those of the
closing process showed `packet_release`. **Wrong guesses:** the loading of BPF programs, and the kernel's lock for links, which a crashed VM's
namespace holds. The slow restarts had no other fault in common, and the soak's checker had excused all but 0.2 s of each.

**Fix.** The packet sockets are closed last, after the lock. The same errors now come after 1.3 to 1.4 s, as they do with no restart.

**Test.** `tests/bugs/crashes/dead_workers_taps_delay_its_successor.py` shows it.
