# A ninth link-local address gave no error

**Found by.** A model tester.

**How it showed.** A VM with twelve link-local addresses crashed, and four connections from another host got no error.

**Cause.** The fleet was told of eight such addresses for each VM.

**Fix.** It is told of 256, which is the limit on a VM's other addresses too. Some limit must stay, since the VM chooses these itself and each is a record on every host.

**Test.** `tests/bugs/crashes/ninth_link_local_address_gives_no_error.py`
