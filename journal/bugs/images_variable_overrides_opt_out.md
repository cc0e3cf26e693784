# An image's variable overrode the operator's opt-out

**Found by.** A model, as what was left of [an earlier fix](image_chooses_its_tenant.md).

**How it showed.** With `containers.by_default = false`, a container whose image sets `NEARWIRE_ENABLED=true` was put under Nearwire.

**Cause.** `config.json` does not tell an image's variables from the operator's.

**Fix.** `true` counts only if the runtime has read the image's configuration, in Podman's or Docker's storage, and that lacks it. Otherwise the setting decides.
So under containerd, whose images the runtime cannot read, only the annotation opts in. `false` still counts from anybody, since the operator may have said it too.

**Test.** `tests/bugs/isolation/images_variable_overrides_opt_out.py`. It runs Podman, and lays out Docker's files itself.
