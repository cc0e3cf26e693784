# A disconnect gave a VM its sidecar's path

**Found by.** A tester, a model.

**How it showed.** A container lost a network while a sidecar ran, and the sidecar ended. `vm arrive` then failed, and a reload called a departure off.

**Cause.** The plugin sent the agent the path of any living enrolment, and the sidecar's end did not replace it.

**Fix.** It prefers the enrolment whose path the agent has.

**Test.** `tests/bugs/containers/disconnect_gives_vm_its_sidecars_path.py`
