# A short manual

**Problem.** The manual of 0.6.0 had 75,000 words on 38 pages. Each fix had added a clause to a page, a row to the known issues, the same row to the README, and a line to the changelog.
Sentences had then been shortened to save room, until only someone who knew the bug could follow them. One was false: it said that starting either of two crashed nodes that save writes would end an election's wait. Both are needed.

**Options.**

| Option | Outcome |
|---|---|
| Shorten the sentences further | Not tried. That had made the text unreadable |
| Delete the rare cases | Rejected. They are true, and the manual promises that SQL differs from PostgreSQL only where it says so |
| Keep what a user must do and what can go wrong, and move the rest | Chosen. It gives about 36,000 words on 20 pages |

**Where the rest went.** The rules by which elections wait are in `src/shard/README.md`. Rare differences from PostgreSQL are in `tests/differential/README.md`, and the finer rules of functions and streams are in their folders' READMEs.
The checks and upgrade steps of older releases are in [one entry](older-releases.md). Together those are about 14,000 words that moved and did not go. Figures of earlier releases were already in this journal.

**What did not work.** A first draft summed up the built-in functions by family, as in "the functions that read and build JSON". That promised functions which do not exist, so the exact lists stayed.

**Cost.** The Debian package holds only the manual, so its links to the source and the journal work only in a checkout.

`tests/cluster/test_links.py` fails on a broken link or anchor, and on a page that a message or a comment names but that does not exist.
