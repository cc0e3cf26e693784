# A container from 0.4.0 takes the place of the operator's VM

**Found by.** A tester, a model, found it.

**How it shows.** Under 0.4.0, the operator adds the VM `op`, and the container `visitor` starts in its namespace. After the upgrade, the operator runs `agent leave` and then `agent leave --undo`. The namespace comes back as the VM `visitor`, in the same tenant, and `vm add op` fails because the namespace is already registered.

**Cause.** By our reading, 0.4.0 wrote an enrolment file for such a container, which this release does not. `--undo` registers the namespace from that file, under the container's name.

**At first.** It was found late, and we tried no fix. A container that starts after the upgrade does not have the fault.

**Fix.** The files no longer register a namespace whose last VM was the operator's own and has only been let go by a leave.

**Test.** `tests/bugs/upgrades/visitor_from_0_4_0_replaces_operators_vm.py`
