# A raised limit leaves numbers to be skipped

**Found by.** A model, while fixing [the related fault](N56_descriptor_numbers_are_skipped.md).

**How it showed.** A program on rings raised its limit from 1,024, and some of its next 5,000 files did not get the lowest free number. Nor did one of a static program's.

**Cause.** Descriptors above the limit did not [give way](../private-descriptors.md#giving-way), and nor did the loader's descriptor of the program's file.

**Fix.** Those above the limit give way like the others, once the limit has risen and the program comes near. Nobody sleeps on the loader's, so it moves up by itself, to four times its number or to the last one.
A Go program therefore keeps its rings when it passes 1,000 descriptors.

**Test.** `tests/bugs/descriptors/raised_limit_skips_descriptor_numbers.sh`.
