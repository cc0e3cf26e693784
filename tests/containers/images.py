"""Container images that know nothing of Nearwire, built here as archives that any runtime can import."""

import hashlib
import io
import json
import tarfile

from harness import TEST_BIN

GLIBC = ["/lib64/ld-linux-x86-64.so.2", "/lib/x86_64-linux-gnu/libc.so.6"]
MUSL = ["/lib/ld-musl-x86_64.so.1"]
# For each image, its /program and the other files in it.
CONTENTS = {
    "go": (TEST_BIN / "container_echo", []),
    "musl": (TEST_BIN / "container_ask_musl", MUSL),
    "glibc": (TEST_BIN / "container_ask_glibc", GLIBC),
}


def archive_of(files):
    """`files` has the bytes for each path."""
    with io.BytesIO() as archive:
        with tarfile.open(fileobj=archive, mode="w") as tar:
            for path, content in files.items():
                entry = tarfile.TarInfo(path.lstrip("/"))
                entry.size, entry.mode = len(content), 0o755
                tar.addfile(entry, io.BytesIO(content))
        return archive.getvalue()


def write_image(path, name, layer, settings):
    """Writes what `docker save` would. `layer` is an archive of the image's files."""
    rootfs = {"type": "layers", "diff_ids": ["sha256:" + hashlib.sha256(layer).hexdigest()]}
    config = {"architecture": "amd64", "os": "linux", "config": settings, "rootfs": rootfs}
    manifest = [{"Config": "config.json", "RepoTags": [name], "Layers": ["layer.tar"]}]
    documents = {"config.json": config, "manifest.json": manifest}
    files = {file: json.dumps(document).encode() for file, document in documents.items()}
    path.write_bytes(archive_of(files | {"layer.tar": layer}))
    return path


def image(kind):
    return f"localhost/{kind}:1"


def write_test_images(folder):
    """Returns the archives. Their programs run as nobody."""
    archives = []
    for kind, (program, libraries) in CONTENTS.items():
        sources = {"/program": program} | {path: path for path in libraries}
        layer = archive_of({path: open(source, "rb").read() for path, source in sources.items()})
        settings = {"Entrypoint": ["/program"], "User": "65534:65534"}
        archives.append(write_image(folder / f"{kind}.tar", image(kind), layer, settings))
    return archives
