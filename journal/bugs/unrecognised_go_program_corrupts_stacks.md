# An unreadable or sectionless Go program had its stacks overwritten

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A Go server died of a wild jump within seconds.

**Cause.** Go is known by its sections' names. Without them its code was patched from memory, and the guest ran on goroutines' stacks.

**Fix.** Code is patched only if its file can be read and has section headers. Nothing else can show where jumps land, or which bytes are
constants. Other code is searched in memory, and any `syscall` in it keeps the process on TCP. That also settles the lead that a file with
no section headers could have its constants patched.

**Test.** `tests/bugs/loader/unrecognised_go_program_corrupts_stacks.sh`
