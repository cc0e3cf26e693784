# A `connect` was reset for a death that came before it

A model found it in a soak. A client dialled a VM that had just been started again, seconds after its host had crashed and rebooted.

**Cause.** A `connect` that began after a death was spared only if a host had seen that death. After a reboot or a death in a migration, any later
sweep reset it, unless a next owner had been announced.

**Fix.** Those deaths have a date for it too.

**Test.** `tests/bugs/crashes/connect_after_reboot_is_reset.py`
