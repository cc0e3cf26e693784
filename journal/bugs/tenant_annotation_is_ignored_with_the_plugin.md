# The plugin's tenant overrode a container's annotation

A model found it, as an independent tester.

**How it showed.** Two containers that named different tenants shared memory, on a network that chains the CNI plugin.

**Cause.** The first enrolment of a namespace gave the tenant, and the plugin's comes first.

**Fix.** The annotation replaces the networks' tenant, before the container starts. A container that joins another's network keeps that
one's tenant, and the runtime says so.

**Test.** `tests/bugs/containers/tenant_annotation_is_ignored_with_the_plugin.py`
