# An image chose its container's tenant

A model found it, as an independent tester.

**How it showed.** Under Podman, an image with `nearwire/tenant` shared memory with that tenant. One with containerd's annotations passed for a pod, even against the operator's own annotation.

**Cause.** Podman copies the annotations of an image's manifest into `config.json`, where nothing tells them from the operator's.

**Fix.** The runtime reads the image's manifests in Podman's storage, and doubts each annotation that has the same value there. Simply dropping a doubted tenant would let an image cancel the operator's by repeating it, so such a container gets a tenant of its own. A doubted name stays as an alias, which only switches match. An image could also opt out by its variable, and so stay in the CNI plugin's tenant with a library of its own. The operator's tenant now reaches that VM too.

**Test.** `tests/bugs/isolation/image_chooses_its_tenant.py`
