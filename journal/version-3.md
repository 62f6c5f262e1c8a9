# Version 3: the step from 0.2.0 stops all nodes

## The problem

Serving beside 0.1.0 cost a second way to change users (`FencedIds`), a second cipher for cursors, moves with one stage, and a message that turned the commit history on. Each was a mode that few checks ran, and B269, B274, B296 and the rest of B468 lived in them.
The witnesses change as well, and a node with a folder for a witness cannot share a cluster with one that asks processes.

## The decision

Release 0.3.0 runs only version 3. The hello's first three numbers are as before, so an old and a new node refuse each other and can say why. Rolling upgrades go on from here, and `RollingUpgradeTest` goes from 3 to 4.

| Question | Chosen | Rejected |
|---|---|---|
| When is an old folder raised? | When it opens, after its claim and before any machine starts | By `upgrade`: that needs the code that runs at the old version. Before the claim: it could close a stranger's folder |
| How is d98a959a kept out, which knows no version? | Every folder's `owner` has the line that it refuses | Only folders that came from it: one that was founded later crashed it (B296) |
| A scan that needs a hidden cursor, before its key is drawn | `-REFUSED`, for about a second after the first start on a folder of version 1 | A key for each process: a cursor of another node would sometimes name a wrong place |
| An old `recover` on new nodes (B468) | The step that restarts a log has a new name, so the old command cannot undo a copy | Renaming the first step, which scripts use to read a node's state |

`AppendAccepted` got a field for a disk that hangs, in place of an index of -1.

The code that finishes a move with one stage stays, since old folders hold such moves. No check begins one any more, and `OldFoldersTest.aMoveFinishes` is what runs it.
The defaults for missing fields in a node's report stay too: with them, `status` can say that an old node is a `mismatch`.
