# Containers on two hosts got no error

A model found it by reading.

**How it showed.** With default tenants, a container's partner on another host waited for ever after its crash, or its host's.

**Cause.** Each host's containers have a tenant of their own, because their addresses repeat on every host. News of a death reached only its
own tenant.

**Fix.** A death now only chooses whom to ask, so it need not be certain who has died. If a container with its host's own tenant talks to an
address that this tenant lacks, any other host's VM with that address stands in for the peer. So does any VM on the host that has that
address, which may publish a port. A death there has the older connections asked, and they are reset after 1.1 s of their own silence, not
0.1 s. A silent host counts for 10 s. What the container hears is no sign of that VM's life. No record or datagram changes, so this works
against hosts of 0.3.0.

One tenant for all containers lost: hosts would take each other's addresses over, and pairing would trust them. So did a mark for default
tenants in the records, which 0.3.0 would not set.

A stranger at such an address loses its connections only if it is silent for over a second at the moment of the death. The VM `host` is left
out, since most of its connections have nothing to do with Nearwire.

**Test.** `tests/bugs/crashes/containers_on_two_hosts_get_no_error.py`
