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
