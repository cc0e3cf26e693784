# Another user's site list was trusted

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** One user made the other's folder in `/tmp` first, with a link to a file in `/proc` that the kernel shows as root's. The
victim's libc was then patched by that list.

**Cause.** Loading followed links, and checked only the owner of the final file.

**Fix.** Loading checks the folder as saving does, and opens the list inside it without following a link.

**Test.** `tests/bugs/isolation/other_users_site_list_is_trusted.py`
