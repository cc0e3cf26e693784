# A checkpoint overruled a later declaration, and ended it

**Found by.** A model that tested the operator's tools.

**How it showed.** `vm arrive --images` gave a VM the tenant of its checkpoint, and turned the operator's later declaration into one that does not hold.

**Cause.** The command sent that tenant as if the operator had typed `--tenant`.

**Fix.** It says where the tenant is from. If a declaration disagrees, the tenant is unknown and the declaration stays. Such a checkpoint has no serial, so we cannot tell which is later.

**Test.** `tests/bugs/isolation/old_checkpoint_ends_later_declaration.py`.
