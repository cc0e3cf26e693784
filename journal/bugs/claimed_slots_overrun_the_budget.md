# Claimed slots overran the budget

**Found by.** A model, as an independent tester.

**How it showed.** Under a budget of 1 MiB, 40 channels of 75 connections each had 1.76 MiB granted, and 1.25 MiB resident.

**Cause.** Guests take slots without asking, and the agent charged their pages afterwards, with no check. It charged those of later desks likewise.

**Fix.** Each channel says how many slots may be claimed. A quarter of the free memory is promised to the channels for that, in equal parts, and nothing else may spend it. As a rule a part covers all 448 slots.
A channel that needs more asks as a full one does, and the agent then pays for twice as many if it can.

To charge every channel for all its slots would take 70 KiB each, which is 1.8 GB on a dense host.

**Test.** `tests/bugs/memory/claimed_slots_overrun_the_budget.py`
