# A repeated departure spoilt the images

**Found by.** A tester, a model.

**How it showed.** After a repeated `vm depart --images` had failed, `vm arrive --images` was refused.

**Cause.** The command deleted `nearwire.json` before it asked the agent.

**Fix.** It deletes the file only once the VM has departed.

**Test.** `tests/bugs/migration/repeated_depart_spoils_images.py`
