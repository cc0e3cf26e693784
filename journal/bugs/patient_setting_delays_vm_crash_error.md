# The patient setting delayed the error for a VM's crash

**Found by.** A tester, a model.

**How it showed.** With `"patient"`, a server died in a download and its link was deleted a second later. The error took 61 s.

**Cause.** What speaks at a dead VM's address over 0.5 s after the death may be an unannounced next owner. It was given the patience of a silent host, though no host was silent.

**Fix.** It gets that patience only while some host is failing or silent, and otherwise 1.4 s. Always using 1.4 s would reset an unannounced standby in a partition that the setting promises to ride out.
So the error is still late while the fleet remembers a dead host, which `fleet retire` ends.

**Test.** `tests/bugs/crashes/patient_setting_delays_vm_crash_error.py`, and `PatientFleet.AndAsSoonAsADeadVmsKernelFallsSilent`.
