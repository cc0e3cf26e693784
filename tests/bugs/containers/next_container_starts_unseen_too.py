#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""A container in a lasting namespace is deleted, and the next one started, while the agent is stopped. The agent then
keeps the first one's name and tenant.

`control` deletes it before the stop.
"""

from rig.box import main
from scenarios.lasting_namespace import next_container_is_itself

main(lambda host: next_container_is_itself(host, host.stop_agent, lambda: None, after=host.start_agent))
