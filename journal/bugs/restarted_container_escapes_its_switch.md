# A restarted container got another name, and escaped `tcp.vms`

A model that was testing the system found it.

**How it showed.** The setting `tcp.vms` named the container `db`. It was restarted as Docker does it, while a sidecar ran on in its old network. It
came back as the VM `db-2`, though no VM had the name `db`, and its connections used shared memory. A container was renamed in the same way if it
joined a discovered namespace that had its own name.

**Cause.** `Enrolments::name_for` counts the names in all the files as taken. The sidecar's file kept the name after the agent had removed that VM.
It also counted a discovered VM that the container was about to replace.

**Fix.** `Enrolments::clear_leftovers` also clears a VM of the wanted name that only sidecars keep, once its namespace has lost all its addresses.
Merely ignoring the files would not help a restart that comes before the agent has seen the link go. A VM that was discovered in the container's own
namespace no longer counts.

**Cost.** Such a restart lists the old namespace's addresses once. While the old namespace has one of them, the name is still taken.

**Test.** `tests/bugs/containers/restarted_container_escapes_its_switch.py`
