# Three tests saw the machine's own tenants

Three tests failed once in a fresh clone on a busy machine, and passed in CI at the same commit. We first suspected uptime, clocks and races, since one of them restores on a younger machine.

All three run an agent with the default state folder, which reads `/var/lib/nearwire/tenants.json`. Their throw-away hosts and the emulator lay an overlay on the machine's `/var`, and emptied `/run` but not that folder.
So they saw the tenants of any agent that had ever run on the machine itself.

We gave release 0.5.0 such a file in a mount namespace, with the tenant red for a VM `vm1`, and then for a second VM too.

| Test | It had shown | With the file |
|---|---|---|
| `containers.moves.younger_machine` | "peer belongs to another tenant", after 404 s | The same reason, after 343 s. Its `vm add vm1` got red by the name, and `vm2` did not |
| `upgraded_host_loses_tenant_at_reboot` | Its assertion that the file lacks `is_hosts` failed | The same, since the other VM's row has that field too |
| `reboot_forgets_operators_tenant` | A failure after 66 s | A failure after 66.6 s with two rows, since it waited a minute for exactly four. With one row it passed, having seen the file before its last write |

The machine on which they failed is gone, so we could not look at its file. We found no test that writes one.

The two kinds of throw-away host and the emulator now delete `/var/lib/nearwire` from their overlay, and the emulator empties `/etc/nearwire` as the others did. That also hides a saved opt-out for containers.
