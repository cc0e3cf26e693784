# A reload took an ended container's address from its next owner

A model that was testing the system found it.

**How it showed.** A container ended as Docker ends one, while a sidecar ran on in its network. Its address then went to a VM on another host. A
reload of the first host's agent registered the ended container again, and reported its death half a second later. When the living VM crashed
afterwards, a partner that had connected since got no error. If the VM was paused during the reload, its healthy connection was reset.

**Cause.** `Containers::end_addresses` removes the VM at the agent, but the sidecar's file stays and still lists the address. `Containers::catch_up`
admitted a file whose VM was missing without asking whether the namespace had its addresses.

**Fix.** It admits only the addresses that the namespace has, and no VM if none is left. Those of a CNI attachment are admitted as before, since the
plugin's DEL takes them out of the files, and their link may be away for a reload of the network.

**Cost.** A new worker lists the addresses of each container that has a file and no VM. That waits for a lock of the whole machine's.

**Test.** `tests/bugs/containers/reload_revives_ended_containers_address.py`
