# A network without the plugin was never registered

A model found it, as an independent tester.

**How it showed.** A container started on two networks, of which one chained the CNI plugin. Partners on the other stayed on TCP, and got no
error.

**Cause.** The plugin enrolled first, and an enrolment that joined brought no address.

**Fix.** The first container of a namespace brings the addresses that it starts with, if its tenant is the plugin's. In another tenant they
may be used on other hosts too, so they are left out.

**Test.** `tests/bugs/containers/network_without_the_plugin_is_never_registered.py`
