# `nearwire/name` is ignored with the CNI plugin

A model that was testing the system found it.

**How it showed.** A container with the annotation `nearwire/name=db` started on a network that chains the plugin. Its VM had the container's name,
and nothing was said. So a switch or a `vm` command for `db` did not reach it.

**Cause.** The plugin registers the namespace first. `Enrolments::enrol` let the container that joins it change the tenant, but not the name.

**Fix.** A given name now replaces the plugin's. No program runs in the namespace yet, so the runtime removes the VM and adds it again. The bundle keeps its default name under another key, so that `start` can tell the two apart.
An [alias](numbered_name_escapes_its_switch.md) alone would have served the switches, but not `vm depart db`.

**Test.** `tests/bugs/containers/name_annotation_is_ignored_with_the_plugin.py`.
