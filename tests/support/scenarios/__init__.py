"""Set-ups that a few scripts in tests/bugs share. The runner puts a copy beside each script."""
