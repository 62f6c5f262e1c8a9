# Whom a restart waits for (B285, B286, B197)

**State: designed and tried, but not in the product.** [The change](electors.diff) applies to 17b25e65. It has had no independent test, and some of the checks have not been run on it.

**The problem.** An election from disks awaits the topology's hosts, though the log may know that one has been dropped or demoted.

**The design.** It needs no new row, and no new message between nodes.

- Each voter names its electors by its own log and its own topology. If its log holds the topology's latest move, by epoch and members, it leaves out the nodes that this move drops (B285).
- A voter that has kept running and is in every quorum answers a rollback check for its demoted member too, as an empty disk would (B286).
- A repair whose only spare has died is aimed back at the old members (part of B197).

**What was learned.** To excuse any member that both the log and the move's aim have dropped is unsafe. A move can be aimed away, back and away again, and disks from the first aim would elect without nodes that served under the second.
The checks of the whole store missed these bugs, since their logs never demote. Three that do, with a member that stays dead, find them. Votes name fewer hosts, so two stored traces need `replay --update`.

**What remains beyond it.** Two dead newcomers, or the directory's own, need a move in two witnessed stages, and so a new row.
