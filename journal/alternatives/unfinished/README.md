# Work that is built and not finished

Each file is a series of commits. To take one up, run `git checkout -b NAME d5fd2183`, then `git am FILE`, and rebase. Delete its file when it lands or is rejected.
Each series has a journal entry of its own, with its figures, its failing tests and what is left.

| File | What it builds | Why it is not on main | Its entry |
|---|---|---|---|
| [birth.mbox](birth.mbox) | Tickets at the handshake, and slots that the two ends claim | A dense host gains only 0.98 to 1.26, short connections lose, and a NAT helper on an unusual port is bypassed. Desks and families are not built | `journal/birth.md` |
