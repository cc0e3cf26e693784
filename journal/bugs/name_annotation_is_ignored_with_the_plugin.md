# `nearwire/name` is ignored with the CNI plugin

This bug is open. A model that was testing the system found it.

**How it showed.** A container with the annotation `nearwire/name=db` started on a network that chains the plugin. Its VM had the container's name,
and nothing was said. So a switch or a `vm` command for `db` does not reach it.

**Promise.** The annotation gives the VM its name.

**Cause.** The plugin registers the namespace first. `Enrolments::enrol` lets the container that joins it change the tenant, but not the name.

**A possible cure.** Let a given name replace the plugin's, as a given tenant does, and keep the plugin's name otherwise.

**Why it is open.** The cure is not small. `Bundle::adopt` writes the default name into the same annotation, so `start` cannot tell a given name from
it without a new mark in the bundle. The agent also has no way to rename a VM, so the runtime would have to remove it and add it again, and a failure
between the two would leave the container unregistered. The manual now states the limit.

**Test.** `tests/bugs/containers/name_annotation_is_ignored_with_the_plugin.py`, which is expected to fail.
