# Adding a runtime to containerd, and knowing CRI-O's pods

## The chart's script

**The problem.** On a node with containerd 2 and a file of version 2, the script of 0.4.0 dropped the node's other runtimes, turned
`SystemdCgroup` off and reported success. It copied runc's tables from `containerd config dump`, which containerd 2 always prints under the new
plugin's name. containerd's migration takes the old `runtimes` table only if there is no new one (`migrateConfig` in `plugins/cri/runtime/plugin.go`).
The script's check looked only for the wrapper's path. It also refused version 4, which is the default from 2.3 on.

| Option | Why not |
|---|---|
| A file of our own among `imports` | containerd 1 lets an imported file replace a plugin's whole section, so that drops every other setting of the CRI plugin. Only containerd 2 merges, and a file that names its own `imports` would still need an edit |
| Write out the whole dump, with our runtime in it | It loses the operator's comments, and pins every default and every imported setting for good |
| A program with a TOML library | It would still have to append text to keep the comments, and to ask containerd what the result means. The rest is twenty lines of `awk` on containerd's own regular output |
| Teach the script each release's rules | That is what failed. The next release can change them again |

**Chosen: propose, and let containerd judge.** The script appends its tables under the plugin name of the *file's* version, dumps the old and the new file with the
node's own containerd, and goes on only if all lines but ours are equal and ours are runc's. It tries twice, since containerd 1 drops its default runtime as soon as a file names any.
A rule that we do not know can now only cause a refusal. The first version compared the list of imports too, which containerd 1 fills with the file's own name.

A failed restart used to put the old file back and leave containerd down. The restart is now repeated. The new runtime also keeps runc's `pod_annotations`, which it used to replace.

**Checked** with `tests/containers/test_chart_script.py` against real builds of containerd 1.6.20, 1.7.27, 2.1.5 (which has no version 4) and 2.3.0. Debian 12 has only the first, so the
test has a stand-in for containerd 2, and gives the same results with it as with 2.3.0. No kubelet was run on containerd 2.

## CRI-O

**The problem.** CRI-O copies a pod's annotations into its containers' configuration, and the wrapper knew only containerd's keys. So it took the pod for an ordinary container, whose `nearwire/name` and `nearwire/tenant` count.

Reading CRI-O's source showed three more things than the report did.

- In a sandbox container the pod's annotations are written *after* CRI-O's own, and only some releases filter them. The kubelet's labels come last everywhere. So the engine is known by a key's presence, and the name comes from the labels.
- The owner can write containerd's keys too, and so choose a name by the old path. A container with both engines' keys now stays on TCP.
- The owner can write `nearwire/adopted` with `nearwire/enabled=false`, so that the name is never replaced. A pod's name is now read from the engine's keys at `start`.

CRI-O starts no sandbox container by default, so each of its containers registers, and the later ones join the first. Podman stands in for CRI-O in the tests. CRI-O itself was not run.
