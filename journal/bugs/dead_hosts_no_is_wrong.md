# A dead VM's host denied connections that it could not see

A model found it, as an independent tester of [an earlier fix](twin_elsewhere_resets_peer_outside_hosts_subnets.md). No release gave these errors, but the code before that fix did.

**Cause.** A connection that waited to be accepted went with its listener, and a deferred one never had a socket. A VM whose namespace was gone left no listing, and another's spoke
for it. And only the host of an address's last death was asked.

**Fix.** Any connection that the VM's kernel has ever reset or deferred makes its host unable to tell, and so does a lost namespace. The host of the death before is asked too.
So a host now denies a connection to a VM's own address only for one whose connections all ended cleanly. Three deaths on three hosts, while the partner cannot ask, still hide the first.

**Test.** `tests/bugs/crashes/dead_hosts_no_is_wrong.py`
