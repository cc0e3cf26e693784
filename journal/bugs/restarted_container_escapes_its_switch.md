# A restarted container gets another name, and escapes `tcp.vms`

This bug is open. A model that was testing the system found it.

**How it showed.** The setting `tcp.vms` named the container `db`. It was restarted as Docker does it, while a sidecar ran on in its old network. It
came back as the VM `db-2`, though no VM had the name `db`, and its connections used shared memory. A container is renamed in the same way if it joins
a discovered namespace that has its own name.

**Promise.** The VMs in `tcp.vms` never use shared memory, and a VM has its container's name unless that is taken.

**Cause.** `Enrolments::name_for` counts the names in all the files as taken. The sidecar's file keeps the name after the agent has removed that VM.
It also counts a discovered VM that the container is about to replace.

**A possible cure.** Leave out the name of a file whose namespace has lost its addresses, and that of a VM in the container's own namespace.

**Test.** `tests/bugs/containers/restarted_container_escapes_its_switch.py`, which is expected to fail.
