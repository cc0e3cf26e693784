# Other ways to catch every call

Neither is in the product. [The decision](../../safe-patches-or-a-net.md) has the results. Each patch applies to commit `940fafa2`.

| File | What it tries |
|---|---|
| `net.patch` | Syscall User Dispatch behind the rewriting, for dynamic programs and for static ones at a fixed address. A departure lifts it, and nothing puts it back |
| `one_instruction.patch` | A search that gives an exposed site a jump only where that covers the start of no other instruction. It changes the search alone, which is enough to count the sites that are left |
