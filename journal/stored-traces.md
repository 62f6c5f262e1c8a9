# Stored traces that outlive a change of messages

**Problem.** A step was matched by its whole text, so any new field in any message broke each trace that held it. The 36 traces of the store were rewritten
125 times in 387 commits, the 152 patches 49 times. Each rewrite was by hand: plant, search, copy, rename. The commit path is about to be rewritten.

## Options for traces

| Option | Verdict |
|---|---|
| Store schedules (kinds and links only), as `bugs/*.schedule` do | They lasted best (7 rewrites), but a user's `replay` must stay exact, and two messages of one kind on one link need their fields to be told apart |
| Match by a similarity score everywhere | A test would then pass on a run that merely resembles the trace. It is sound, since the planted bug must still show, but nobody could say what the trace guards |
| **Match by the fields that both sides have; keep looser matching for an explicit update** | Chosen |

`StepText` flattens a line into outlines by path, so agreement is one comparison of two maps, and needs no classes: the old ones are gone. A record is known by its offset in its
parent's outline, so a record that had no fields and gains one still agrees.

`TraceUpdater` makes six tries: shared fields or the nearest message of the same kind, each with no added steps, with steps of kinds that the trace never mentions, and with local work whenever it is stuck.
Each try is a real run of the check, and only the trace's own violation counts.

Tried: with a new field in `AppendEntries`, all 36 traces still caught their bugs and none was rewritten. `bugs --refresh` took 39 s on 12 threads for all 152 bugs, the build included.

## Patches

A hunk is already placed by text, and ignores its neighbours if it must. So a patch goes stale only when its own lines change, and a three-way merge of lines would conflict every time.
`PatchMerge` gives `git merge-file` one token to a line instead. It follows a renamed file, and a change elsewhere on the same line.

It does not follow a rename into the lines that the patch adds, nor a change next to the bug's own tokens. When `late` was renamed in `IdempotentTransaction`, two patches went stale, one of each kind,
and it mended neither. It named both and exited with 1. Renaming by javac's symbols would mend those, at the cost of a second tool for a rare case.
