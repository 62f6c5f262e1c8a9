# Tests with real processes, and whether they bite

The checker covers the protocols. These tests, in `cli/src/test`, cover what it cannot see: the wiring, the runtime, real files and
real signals. They run under the audited ledger load. They wait for events (so many commits, a state in `status`) and never for a time,
so that a busy machine slows them and no more.

**Problem.** The obvious form of each passes on a broken store. Erase one folder of three, wait, and read: the other two answer, whatever
the third did. So each test is built to leave the store no such help.

| Test | What makes it strict | Bug planted to try it | Result |
|---|---|---|---|
| Kill every node, twice | Acknowledged transfers are never sent again | The shared log reports a sync at once | Wrong balances, in both variants |
| A damaged node does not count | Only the damaged node and a silent one have the last writes. The other two must refuse to answer | Every start is trusted, as in plain Raft | A read was answered, with an erased and with an older folder |
| Catching up by snapshot | All three nodes are damaged in turn, so no original folder is left. Each must count a copied table | A copy drops one row in 200 | Missing and wrong balances, in both variants |
| A lost coordinator | Slow syncs and 180 conflicting writes in flight. The shards must count a resolution, and `in_doubt` must reach 0 | Shards never ask each other | Keys stayed locked for 60 s, killed and paused |

Each bug was planted once, in a copy of the tree, and was caught on that first run.

**What they cannot show.** `kill -9` leaves the operating system's cache intact, so a store that wrote and never synced would pass.
Only a real loss of power tests that. Nor do they cut the network or damage single bytes.
