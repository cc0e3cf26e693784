# A second upgrade revives a tenant that was withdrawn under 0.5.0

**Found by.** A model that tested the operator's tools.

**How it showed.** A VM is declared as red. The host goes back to 0.5.0, where `vm add --tenant` takes the VM out of red. After the next upgrade in the same boot, its next start joins red.

**Cause.** Release 0.5.0 keeps the rows of declarations that it does not know, and a withdrawal there leaves no row of its own.

**Open.** Nothing has been built. The agent could notice that an earlier release has opened the store, and then put in doubt each declaration whose VM has another tenant. That must not cost the declarations of a host that only went back and forth.

**Test.** `tests/bugs/upgrades/second_upgrade_revives_withdrawn_tenant.py`.
