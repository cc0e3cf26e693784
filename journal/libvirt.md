# libvirt's domains

[real-vms.md](real-vms.md) has the agent drive plain QEMU. Most people run QEMU through libvirt, which starts the next QEMU itself, from the domain's XML. That QEMU must have the last one's
ivshmem devices before it loads the VM, and the agent plugs and unplugs those all the time. This entry is about how they get there. All ran on libvirt 9.0 and QEMU 7.2, under software emulation.

## How the devices reach the next QEMU

| Option | For | Against |
|---|---|---|
| Plug by `virsh attach-device`, as the prototype did | libvirt knows of every device | A second way to do all that the agent does by QMP. Pairing waits for libvirt's job lock. libvirt 9.0 drops a doorbell's role |
| Put them on the next command line, and serve them at a path | It works for a restore too | A process outlives the hook. `--persistent` can store those options in a definition |
| Let the agent plug them between QEMU's start and the stream | It is `vm expect`, unchanged | It needs a moment at which libvirt waits |

Migration takes the third. libvirt's page on hooks lists only `migrate`, `prepare` and `start` on the destination, all before QEMU exists, so the first guess was that there is no such moment.
But `started` runs there too, while QEMU awaits the stream and before the source sends. That order is observed, not promised. If it changes, QEMU rejects the stream and the VM stays, as it does today on a host without the hook.

A restore takes the second, since there `started` is not reached until QEMU has loaded the file. The agent then borrows the interrupts from QEMU, as it does after its own restart.

The departure travels in the domain's live metadata. So no command needs a way to the other host's agent, a plain `virsh migrate` works, and a saved image is whole by itself.
A first version marked a departure as used on arrival. That was needless, and wrong for a VM that is restored while the agent is down: its old departure still describes its devices.
The real danger was `vm depart` or `vm remove`, which lift the refusal and tell libvirt nothing, so that `virsh save` would write an image that cannot be restored. The agent refuses both for such a VM.

## Other choices

| Question | Chosen, and why |
|---|---|
| Reaching libvirt | `virsh`, and Debian's static pugixml. With libvirt's own library, every `nearwire` command would load it and all that it needs |
| The second monitor's path | `/var/lib/libvirt/qemu`, which is QEMU's on every host. With a folder that the hook makes, a domain could not start once Nearwire is removed |
| Keeping libvirt off the root ports | `hotplug='off'` for libvirt, overridden for QEMU. A device that is added to the definition can still take one. `doctor` says so, and `prepare` replaces the port |
| A clone | It has its original's monitor path, and would take that over. The hook refuses to start it until it is prepared again |
| Starting the guest's agent | `systemd.wants=` and `systemd.mask=` on the kernel's line, which a guest must change anyway. So one package serves both sides. A udev rule would race with `nearwire.service` |

## What failed

- **A link as the hook.** Under Debian's AppArmor profile libvirtd may not execute its target, and then no domain starts, prepared or not. The hook is now a copy, and runs `nearwire` only for a prepared domain.
- **The monitor under AppArmor.** QEMU may not make the socket. One rule for all such sockets would open each VM's monitor to the other QEMUs. So the name begins with the profile's, and the rule uses `@{profile_name}`.
- **SIGINT to `virsh migrate`,** with no terminal, did nothing: a migration at 1 MiB/s ran on for two minutes, to its end. The command now also repeats `virsh domjobabort`.
- **The domain's spare root port.** The serial port's controller took it, so nothing could be hot-plugged. `prepare` now adds an ordinary port for that controller.
- **A blocker with no extent.** QEMU 7.2 aborts in `vmdk_get_info` when it lists such an image. So `virsh domstats`, or a snapshot, ended the VM. No test's domain had a disk. The image is now its own extent,
  and each departure lists the images, so every test of a migration covers this.
- **`agent leave`,** which the package's removal runs, lifted the refusal as `vm remove` once did. `virsh save` then succeeded, though libvirt had not been told of the devices. The refusal now stays.
- **An internal snapshot after a departure** succeeded, and the refusal before it even advised that departure. But no hook can change the XML of a revert. A writable `null-co` image now makes QEMU refuse it.
  That is open only during a departure, so that it is in the way of nothing else.
- libvirt rounds memory up to whole MiB, which is the size at which an emulated migration can lose writes. The tests' emulator is a script that adds 8 KiB.

## What was run

| What | Result |
|---|---|
| `sudo /usr/bin/python3 -m pytest tests/libvirt/test_moves.py` | A checked stream, with 30,000 bytes unread or under load, goes through 6 migrations, 2 of them paused, a save, a managed save, an interrupted move and two that fail. No byte is wrong, and rings return. A guest without its boot options uses TCP |
| The package in two Debian 12 guests with systemd, booted with the options of `nearwire-guest.cfg` but without GRUB | The unit loads the modules and starts. `redis-server.service` with the drop-in gets rings, though it starts first, and again after the agent is killed |
| libvirtd with Debian's AppArmor profiles, enforcing, inside an emulated machine | With the rule, a paused domain is added, saved and restored. No guest was booted there, and none migrated |
| Once each, with 30,000 bytes unread: SIGKILL of the command, and of either libvirtd, during the copy; a restore with no agent, then a save and a migration; `--peers 63` with a save and a restore | No byte is wrong, and rings return. Only one of the 63 ports had a peer |
| Paused domains, prepared and not, with the hook in place, and with no agent or no `nearwire` | Each starts, is saved, is restored and migrates. An image that was saved after a departure is not restored without `nearwire` |

`test_moves.py` takes two to five minutes. It has passed three times, which is too seldom to know that it never fails by chance. So it is run by hand. CI runs `test_prepare.py`, which starts no VM.
libvirt logs "no device found with alias nearwire-device1" at each unplug. It does no harm.

## Reference: libvirt and QEMU

These are the present rules in full. The manual has the common cases.

### Commands

| `nearwire libvirt` | What it does |
|---|---|
| `prepare DOMAIN` | Adds an IOMMU, a serial port, a second monitor, and root ports for `--peers` other VMs (default 7, at most 63, and about 12 for each of its processors). `--tenant` sets the tenant. `--undo` takes out all but the IOMMU. Run it again for a clone, and after you add a PCI device to the definition |
| `add DOMAIN` | Adds a running domain that the agent lacks: one that was started or restored without the agent or the hook, or any after `nearwire agent leave --undo`. It also takes up new addresses from `prepare` |
| `migrate DOMAIN URI [-- OPTION...]` | Departs and runs `virsh migrate --live` with those options. After a failure or Ctrl-C the VM stays, and its rings return. `--postcopy` and `--dname` are refused |
| `save DOMAIN FILE` | Departs and runs `virsh save`. Restore it with `virsh restore`. Its partners wait for `--within` seconds (default 900) |
| `depart DOMAIN` | Lets you or another tool run `virsh migrate`, `save` or `managedsave`. `nearwire vm arrive DOMAIN` calls that off |

Without a departure, libvirt refuses to migrate or save the domain. The refusal says what to run, in the name of a disk image that the VM never sees:

```
cannot migrate domain: The vmdk format used by node 'run-nearwire-libvirt-depart' does not support live migration
```

The host that receives or restores a domain needs the hook. For a migration, its agent must be running too.
`libvirt-guests` with `ON_SHUTDOWN=suspend` runs no departure, so it cannot save a prepared domain. Use `ON_SHUTDOWN=shutdown`, which is Debian's default.

### When a move is cut short

| What happened | Result | What to run |
|---|---|---|
| Either host's `libvirtd` died during the copy | The VM stays, and its rings return | The same command again |
| The command and its `virsh` were killed by `SIGKILL` | The VM stays, on TCP | `nearwire vm arrive DOMAIN` |
| The domain was restored while the agent was down | It runs, on TCP | `nearwire libvirt add DOMAIN`, once the agent runs |

### Snapshots

Use `virsh snapshot-create-as --disk-only`, or shut the domain down first. Neither needs a departure.
An internal snapshot of a running domain is refused even after a departure, because libvirt would revert to it without Nearwire's devices:

```
Device 'nearwire-needs-disk-only' is writable but does not support snapshots
```

### Taking it out

**Restore every saved domain first,** managed saves included. Its image cannot be restored without the package and the hook.

```sh
rm /etc/default/grub.d/nearwire-guest.cfg; update-grub; apt remove nearwire; poweroff  # in each VM
nearwire libvirt prepare cache --undo --apply; virsh start cache                       # for each domain
rm /etc/libvirt/hooks/qemu.d/nearwire; apt remove nearwire                             # on every host
```

If you only remove the host's package, the hook does nothing, and prepared domains still start. One that was running cannot be migrated or saved until it has been shut down and started.

### Plain QEMU

Set up the VM as in step 3 of [the example](../docs/real-vms.md#an-example-with-libvirt), and add these to QEMU's command line. It needs one root port, and one more for each peer.

```sh
-M q35,kernel-irqchip=split -device intel-iommu,intremap=on
-qmp unix:/run/cache.qmp,server=on,wait=off
-device virtio-serial -chardev socket,id=port,path=/run/cache.port,server=on,wait=off
-device virtserialport,id=agent,chardev=port,name=org.nearwire.agent
-device pcie-root-port,id=nearwire0,chassis=1,io-reserve=0
-device pcie-root-port,id=nearwire1,chassis=2,io-reserve=0
```

That QMP socket must be Nearwire's alone. An emulated VM with one processor also needs `-smp 1,maxcpus=2`.

```sh
nearwire vm add cache --qemu /run/cache.qmp --address 10.0.0.12
# Start the next QEMU on host2, with the same options and -incoming defer. Then:
nearwire vm migrate cache --via 'ssh root@host2' --qemu /run/cache.qmp --uri tcp:host2:4444
```

`nearwire vm save` and `nearwire vm restore` go through a file.

`vm migrate` needs the source's agent for its last step. If that agent is absent then, the VM stays paused until it is back.
If `vm migrate` or `vm save` says that the VM "may yet move", it has left the next QEMU or `FILE.part` in place. Run `nearwire vm arrive NAME` on the source.
If that succeeds, the VM has stayed. If it says that QEMU has no VM to run, the VM has left.

### Limits

- A VM needs x86-64 Linux, q35, and physical addresses of 40 bits or more. Its kernel must not be locked down, which rules out Secure Boot.
- The host and the VM need the same release of Nearwire.
- `nearwire traffic` and `advise` leave these VMs out, and `status` counts their TCP bytes as unseen.
- Connections go to TCP when either agent ends or reloads, and return with the next. While the host has no agent, QEMU still refuses to migrate.
- Each pair of VMs shares 32 MiB, which serves 16 pairs of processes. Others use TCP, as do connections between such a VM and a container.
- After a restore, a connection that was in the file sends a whole window over TCP, and at least 64 KiB, before its own bytes use a ring. So a second restore of that file finds it out of date, as on plain TCP.
- Reverting to a snapshot that includes memory is not supported. Under plain QEMU, nothing refuses `loadvm`.
- Under AppArmor, only a start, a save and a restore have been run. Nothing has been run under SELinux.
