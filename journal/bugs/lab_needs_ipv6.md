# The lab did not start on a kernel without IPv6

**Found** by a model, as an independent tester of 0.3.0 on Debian's own kernel.

**How it showed.** With `ipv6.disable=1`, `nearwire lab up` failed, although `doctor` said that the lab was in order.

**Cause.** The lab gave each VM an IPv6 address and IPv6 neighbours, and took the kernel's refusal as fatal.

**Fix.** It leaves both out where the kernel has no IPv6. The agent is still told the VM's IPv6 address, which nothing can use.

**Test.** `tests/bugs/networks/lab_needs_ipv6.py`.
