"""What the scripts in tests/bugs run on. The runner puts a copy beside each script.

`verdict`, `commands`, `lab` and `agent` are the parts. Each other module is one way to write a script with them, and
passes on the names that such a script needs. tests/bugs/README.md says which to choose.
"""
