#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel, release-0.4.0
"""A container under nearwire-runc is checkpointed under 0.4.0 (in $OLD), Nearwire is upgraded, and the container is
restored. That is also a migration to a host that has been upgraded first (U6, U8, M12). The image names the library by
its path in the host's folder, where it has been replaced. The files are put in place as `make install` does it.

`control` does not upgrade.
"""

from scenarios.upgraded_container import main

main()
