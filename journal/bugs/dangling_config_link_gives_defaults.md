# A dangling link gave the default settings

**Found by.** A tester, a model.

**How it showed.** `agent.toml` was a link with no target. A reload succeeded, and silently dropped the operator's opt-outs and the fleet.

**Cause.** The check for the file followed links.

**Fix.** A link counts as a file, so the reload is refused.

**Test.** `tests/bugs/agent/dangling_config_link_gives_defaults.py`
