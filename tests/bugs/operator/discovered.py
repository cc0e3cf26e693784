"""Discovery in a folder of the rig's own, so that other namespaces of this machine are left alone."""
import subprocess
import time


def enable(rig, host):
    folder = rig.folder / "netns"
    folder.mkdir()
    host.config.write_text(f'[discovery]\nenabled = true\nfolder = "{folder}"\n')
    return folder


def mount(rig, folder, vm, name=None):
    """What `ip netns add` does."""
    path = folder / (name or vm.name)
    path.touch()
    subprocess.run(["mount", "--bind", vm.netns, path], check=True)
    rig.mounts.append(path)
    time.sleep(0.3)
    return path


def unmount(path):
    """What `ip netns delete` does."""
    subprocess.run(["umount", "--lazy", path], check=True)
    path.unlink()
    time.sleep(0.3)
