# The runtimes outlast a removal

Podman stores the path of each container's runtime. After `apt remove` it could not exec, stop or restart those containers, and `rm -f` left their processes running.

| Option | Verdict |
|---|---|
| A link to `runc` or `crun` in the runtime's place | It does nothing for the CNI plugin, and a moved container would keep mounts of files that have gone |
| Keep the real programs by a diversion, as for the library | If dpkg were killed, the next installation would unpack to the diverted path and leave the old programs |
| Link them in `prerm`, and put them back in `postrm` | Chosen. They are missing only between dpkg's deletion and `postrm` |

The runtime adopts and enrols nothing once `nearwire` is gone from its folder. The plugin is now static, since `apt autoremove` may take its libraries.

A removal always leaves them, since an engine's database may be anywhere. A purge must leave nothing where Nearwire was never used, so it keeps them only if an engine's usual files name them.

`tests/packaging/test_first_use.py` removes and purges the package under running containers.
