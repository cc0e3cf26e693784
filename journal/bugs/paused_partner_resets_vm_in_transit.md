# A paused partner's silence counted against a VM in transit

A model found it once, as an independent tester of release 0.3.0, when 22 ends were reset. It had no script.

**Cause.** A VM that no agent has announced must answer for itself. The questions leave from the partner's namespace, whose link
is down in a pause.

**Fix.** They do not count while no link of the partner has a carrier, or for 1.1 s afterwards. A paused partner of a VM that
did die in transit gets its error that long after it resumes.

**Test.** `tests/bugs/migration/paused_partner_resets_vm_in_transit.py` shows it.
