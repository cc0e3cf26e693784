# No error came if a sidecar outlived the killed container

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** Podman removed the link with the first container, and its partner's read blocked for as long as the sidecar ran.

**Cause.** A VM ended only with its last enrolment, whatever had become of its addresses.

**Fix.** When one of several containers ends, the wrapper looks which addresses the namespace still has. One that has gone is dead.

**Test.** `tests/bugs/containers/no_error_if_a_sidecar_outlives_the_killed_container.py`
