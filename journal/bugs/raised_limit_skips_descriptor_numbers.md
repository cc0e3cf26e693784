# A raised limit leaves numbers to be skipped

**Found by.** A model, while fixing [the related fault](N56_descriptor_numbers_are_skipped.md).

**How it showed.** A program on rings raised its limit from 1,024, and some of its next 5,000 files did not get the lowest free number. Nor did one of a static program's.

**Cause.** Descriptors above the limit do not [give way](../private-descriptors.md#giving-way), and nor does the loader's descriptor of the program's file.

**Not fixed.** Without that descriptor, a program that is not root's could not open its own file once that was replaced. Giving way with the others would take the rings of every Go program
for a moment at 1,000 descriptors, since its runtime raises the limit past the loader's. No attempt was built.

**Test.** `tests/bugs/descriptors/raised_limit_skips_descriptor_numbers.sh` is expected to fail.
