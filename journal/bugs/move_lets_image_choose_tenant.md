# A move let an image choose its tenant

**Found by.** A tester, a model.

**How it showed.** An image's `nearwire/tenant` was ignored on the first host, and trusted on one that had got the image by `podman save`.

**Cause.** The runtime asked only its own host's manifest, from which that format drops annotations.

**Fix.** It records the doubted keys in the annotation `nearwire/doubted`, which travels with the container.

**Test.** `tests/bugs/isolation/move_lets_image_choose_tenant.py`
