"""Builds a C# program with the compiler alone, so that no package is fetched."""

import json
import subprocess

from harness import conda_program

RELEASES = [8, 10]
SETTINGS = {"DOTNET_SYSTEM_GLOBALIZATION_INVARIANT": "1", "DOTNET_LTTNG": "0"}


def root_of(release):
    return conda_program(f"dotnet{release}", f"dotnet={release}").parents[1] / "lib/dotnet"


def build(release, source, folder):
    """Returns the command that runs it."""
    root, program = root_of(release), folder / f"{source.stem}.dll"
    [compiler] = root.glob("sdk/*/Roslyn/bincore/csc.dll")
    libraries = root.glob("packs/Microsoft.*.App.Ref/*/ref/*/*.dll")
    references = [f"-reference:{library}" for library in libraries]
    flags = ["-nologo", "-optimize", "-unsafe", f"-out:{program}"]
    command = [root / "dotnet", compiler, *flags, *references, source]
    subprocess.run(command, env=SETTINGS, check=True)
    options = {"framework": {"name": "Microsoft.AspNetCore.App", "version": f"{release}.0.0"}}
    program.with_suffix(".runtimeconfig.json").write_text(json.dumps({"runtimeOptions": options}))
    return [root / "dotnet", program]
