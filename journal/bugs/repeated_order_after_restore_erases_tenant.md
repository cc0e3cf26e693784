# A repeated `vm add` after a restore erased the tenant

**Found by.** A tester, a model.

**How it showed.** A container with the operator's tenant red was restored, and given red again. After its next restart it was in the shared tenant.

**Cause.** The restore writes that tenant into the enrolment, so it passed for the default, and the grant was erased.

**Fix.** A checkpoint's tenant is not the container's default.

**Test.** `tests/bugs/isolation/repeated_order_after_restore_erases_tenant.py`
