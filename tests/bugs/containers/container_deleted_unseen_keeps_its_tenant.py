#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""A container in a lasting namespace is deleted while the agent is stopped. Its VM stays, and the namespace's next
container runs under its name and tenant.

`control` deletes it before the stop.
"""

from rig.box import main
from scenarios.lasting_namespace import next_container_is_itself

main(lambda host: next_container_is_itself(host, host.stop_agent, host.start_agent))
