"""Code that runs before `main` gets the ring bytes that were unread at the exec. See early_reader.c."""

import subprocess
from pathlib import Path

import pytest
from harness import TEST_BIN
from other_libcs import build_for_new_glibc, build_for_old_glibc

READER = Path(__file__).with_name("early_reader.c")
MAIN = '#include <stdio.h>\nint main(void) { puts("passed"); }\n'


def build_with(*compiler):
    return lambda source, output, *more: subprocess.run([*compiler, source, *more, "-o", output], check=True)


BUILDERS = {
    "glibc": build_with("gcc"),
    "old-glibc": build_for_old_glibc,  # whose libpthread wants to start first too
    "new-glibc": build_for_new_glibc,
    "musl": build_with("musl-gcc"),
    **{
        f"{compiler}-{sanitizer}": build_with(compiler, f"-fsanitize={sanitizer}")
        for compiler in ("gcc", "clang")
        for sanitizer in ("address", "thread")
    },
}


def expect_the_unread_bytes(make_lab, build, folder, *more):
    (folder / "main.c").write_text(MAIN)
    build(folder / "main.c", folder / "heir", *more)
    lab = make_lab(1, 1)
    command = [TEST_BIN / "raw_surroundings_glibc", "leave_unread", folder / "heir"]
    with lab.on_rings(at_least=1000):
        assert lab.run("vm0", *command, env={"NEARWIRE_EAGER": "patient"}).stdout == "passed\n"


@pytest.mark.parametrize("kind", BUILDERS)
def test_a_librarys_constructor(make_lab, tmp_path, kind):
    library = tmp_path / "libearly.so"
    BUILDERS[kind](READER, library, "-shared", "-fPIC")
    expect_the_unread_bytes(make_lab, BUILDERS[kind], tmp_path, "-Wl,--no-as-needed", library)


def test_a_function_that_runs_before_every_constructor(make_lab, tmp_path):
    expect_the_unread_bytes(make_lab, BUILDERS["glibc"], tmp_path, "-DPREINIT", READER)
