# Containers under slirp4netns claimed one address

A model found it by reading.

**How it showed.** The first such container was registered with 10.0.2.100. The second was refused, and so was a container that really had that
address on a bridge, which then stayed on TCP.

**Cause.** That address is the same in each, and nobody else sees it: the proxy makes connections of its own.

**Fix.** A container whose only links are taps is registered with the loopback address, which claims nothing. It still hears of crashes.

**Test.** `tests/bugs/containers/slirp_containers_claim_one_address.py`
