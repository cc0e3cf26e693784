# A namespace's next container starts unseen too

This is [the unseen delete](container_deleted_unseen_keeps_its_tenant.md), with the next container started before the agent is back. The same fix cures it.

**Test.** `tests/bugs/containers/next_container_starts_unseen_too.py`.
