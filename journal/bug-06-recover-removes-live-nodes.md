# `recover` removed nodes that were alive

**How it showed.** Only the operator's machine could not reach two client ports. `status` advised `recover --lost`, which removed both nodes for good and lost acknowledged writes.

**Cause.** Both verbs judged a node by its client port alone, and the directory removed whatever it was told to.

**Fix.** Each node reports which peers it has heard in the last second and a half. If a node is silent to the command but heard by others, they are asked again after two seconds, since it may have just stopped.
`status` then gives the cause as `unreached`, and advises to check the network. `recover` refuses before it changes anything, and stops if such a node speaks again before anything has been forced. The directory itself holds the request
until it has missed every named node for five seconds. [The secret](bug-05-open-doors.md) keeps data clients from sending it.

**Tests.** `RecoverTest.nodesThatOnlyTheOperatorCannotReachAreNotGivenUp`, and `placement.removal.while-it-reports` with the trace `live-node-is-declared-lost`. The script passes.

**Cost.** `recover --lost` takes up to six seconds longer, and `status` two seconds longer in this case. The state of such a shard is still shown as `unavailable`, with the words that it may be serving.

**Review.** An independent review started a lost node after the directory had been forced. `recover` then gave up, and left the directory on one replica for good. Forcing cannot be undone, so from
that step on the command carries on, and the directory removes the nodes without waiting to miss them. `RecoverTest.nodesThatWakeAfterTheDirectoryWasForcedAreRemovedAllTheSame` shows this.

A `recover` that was killed between those two steps left the directory on one replica too, if the nodes came back. The next run now sees that the directory's log lacks a member which answers, and has the
directory move to its own members. `RecoverTest.aDirectoryThatAnInterruptedRunLeftAloneGetsItsMembersBack` shows that. Nothing does it but running `recover` again.
