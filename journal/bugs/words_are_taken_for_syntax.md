# The command line took some words for syntax

A model saw it with VMs named `[ab]` and `++`, as an independent tester. Another found the rest by reading CLI11.

**How it showed.** `agent tcp --vm '[a,b]'` switched the VMs `a` and `b`, and `ss '[ab]'` looked for `ab`. `vm add ++` lacked a name. `--tenant=` took the
next word for the tenant, `--incarnation 010` was eight, a number past 64 bits became the largest that fits, and `--interval nan` passed its check.
`vm arrive NAME --netns ''` called a departure off. `agent --name '[ab]'` was read as TOML. A name that is not UTF-8 got the JSON library's own error.

**Cause.** CLI11 2.1 has a syntax for lists and for the end of a subcommand, which cannot be turned off, and reads numbers with `strtoull` in base 0.

**Fix.** One place, `src/cli/plain_words.cpp`, serves every option of `nearwire` and `nearwire-lab`. It ends each such word with a NUL while CLI11 parses,
takes that off before any check, and reads whole numbers as decimal. Turning off `allow_extra_args` was the first idea, but that also ends `--vm a b`,
and does nothing for `++`. The hooks refuse an empty name, namespace or folder.

**Cost.** `--port '[80,443]'` and `--pid 0x10` worked by accident, and are now refused with their cause. An address may still have brackets, and a number the spaces that `ps` pads it with. A first version refused those.

**Test.** `tests/bugs/agent/words_are_taken_for_syntax.py`
