# A file in UTF-16 hid an opt-out

**Found by.** A model, as a lead that we then ran.

**How it showed.** `by_default = false` was saved as UTF-16, or with CR alone after a comment. New containers were put under Nearwire with no message.

**Cause.** For a file that is refused, the runtime looks for lines that may concern containers, and otherwise goes by the running agent. No line matched.

**Fix.** A file with null bytes may say anything, so containers stay out, and the error names UTF-16. A CR ends a line in that search.

**Test.** `tests/bugs/containers/utf16_file_hides_opt_out.py`
