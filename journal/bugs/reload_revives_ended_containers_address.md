# A reload takes an ended container's address from its next owner

This bug is open. A model that was testing the system found it.

**How it showed.** A container ended as Docker ends one, while a sidecar ran on in its network. Its address then went to a VM on another host. A
reload of the first host's agent registered the ended container again, and reported its death half a second later. When the living VM crashed
afterwards, a partner that had connected since got no error. If the VM was paused during the reload, its healthy connection was reset. Each further
reload does the same while the sidecar runs. Under podman, a container that was disconnected from its network also gets its address back at a reload,
once the address's next owner has ended.

**Promise.** A crashed VM's partner gets an error within 2 s, a VM may be paused for any time, and a reload drops no connection.

**Cause.** `Containers::end_addresses` removes the VM at the agent, but the sidecar's file stays and still lists the address. `Containers::catch_up`
admits a file whose VM is missing without asking whether the namespace has its addresses. The fleet takes that for a new owner, and the real owner
does not claim the address again.

**A possible cure.** Admit only the addresses that the namespace has, as `catch_up` already does for a VM that is registered.

**Test.** `tests/bugs/containers/reload_revives_ended_containers_address.py`, which is expected to fail.
