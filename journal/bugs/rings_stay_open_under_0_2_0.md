# Rings stayed open when 0.2.0 was installed over this release

A model found it as what remained of [an earlier bug](worker_dies_between_downgrade_and_reload.md).

**How it would show.** The supervisor is killed between the installation of 0.2.0 and its reload. Its successor is of 0.2.0, which cannot seal
this release's channels, and refuses `vm depart`. No byte is lost.

**Fix.** That program cannot be mended, so no channel may be open while it is on disk. The package stops the agent before it gives way to a release
older than 0.3.0, whose package starts it again. From source, the manual has the same step.

**Test.** `tests/packaging/test_upgrades.py` goes back to each release, and checks that the agent was stopped for 0.2.0.
