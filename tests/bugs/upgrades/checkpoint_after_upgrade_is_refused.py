#!/usr/bin/python3
# Status: open
# Fault: A container that has run through an upgrade cannot be checkpointed until it is restarted.
# Harm: operations
# Rank: 31
# Why: It has files mounted and mapped that the upgrade has deleted, and CRIU cannot restore those.
# Needs: debian-kernel, release-0.4.0
"""A container starts under 0.4.0, Nearwire is upgraded, and the container is checkpointed and restored.

`control` does not upgrade.
"""

from scenarios.upgraded_container import main

main(upgrades_first=True)
