# A field of the wrong type was not named

A model found it, by feeding the product its inputs as people and other systems write them: 29 forms of `agent.toml`, 10 of a key, 47 of a CNI configuration and 43 of a request.

**How it showed.** `"required": "true"` gave only "type must be boolean, but is string", and so did a request. A last request with no newline got no answer and had no effect.

**Fix.** The plugin and the agent check the types of the fields that users write, and name the field. The agent answers a last line that lacks its end.
A request that was cut short is not JSON, so it still has no effect. The JSON library's own diagnostics would name every field, but change its types in each program that links it.

**What stays.** `agent.toml` had no fault. A key that is text differs from its copy with another line ending, and `doctor` then says to give all hosts the same key.
Trimming it would split each running fleet whose key ends in white space, which one random key in 43 does, during its upgrade.

**Test.** `test_a_value_of_the_wrong_type_is_named` in `tests/packaging/test_cni.py`, and `test_a_bad_field_is_named_and_the_last_line_needs_no_end` in `tests/agent/test_agent_commands.py`.
