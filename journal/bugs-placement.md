# Placement's bugs

## Found

| What | By | |
|---|---|---|
| A split was ordered as soon as the child gave its weight | `placement.progress` | A real child has no leader until all its founders run, but no contract said so, and the shard model does not. The directory now waits for each founder's host. The trace is in `store/placement/traces` |
| A host that missed a new leader's one announcement could not find it | `placement.progress`, as inconclusive | The table's model lets any node lead. In a cluster this needs a node that has outlived every address it knows. The leader now hails silent nodes at each tick |
| A drained node's folder grew | A drain under load | See [placement.md](placement.md) |

Three alarms were the checks' own fault:

- The operator asked again in a step that was always possible. Calm runs fire timers when nothing else can happen, so a follower of the
  directory never timed out in 10,000 steps. It now waits for a timer.
- `NeededReplicas` took a split's order to revive a child whose split had been called off *before* it was first ordered. This showed only
  under a planted bug that could not have broken safety, which is what made us look.
- The model kept who was still waiting for an answer. A crash can cut that step either way, so up to 904 model states explained a run of splits.
  Without it there are 50 at most.

We tried an exhaustive check of one move on two nodes. With five local messages and one remote it has 412 states and never gets as far as the
move; with six and two it did not end in three minutes. Hosts, tenants and the table talk too much at start-up. All of placement's checks are sampled.

## Planted

The patches are in `bugs/placement`. Each had one search of 25 s on 3 threads, with placement's checks alone, on a busy machine.

| Bug | Found |
|---|---|
| child-dropped-after-the-order, draft-is-announced, news-with-a-gap-is-taken, receipts-die-with-the-reign | in 4 to 6 s |
| move-ordered-before-hosts-are-ready, split-ordered-before-the-child-runs, ready-while-leaving, re-aimed-move-forgets-its-guests | in 5 to 8 s |
| repeat-answered-from-the-draft | in 14 s |
| host-erases-on-any-chart | in 26 s at first, and in 9 s with `HonestHosts` |
| freshness-for-any-start, deposed-directory-vouches | **missed** at first; in 8 and 14 s with `HonestHosts` |
| orders-are-not-repeated | **Missed.** The check does not pass, but it ends inconclusive: the calm states are too many to list |
| retired-replica-forgets-its-term | by `replication.returning-replicas`, in 397 runs |
| retired-replica-forgets-its-last-entry | **missed** by that; found by `refilling-replicas`, which adds a stage |

The two bugs of freshness need a move, a move back, an old disk and two late messages before anything is erased. A staged search from two
rival directories did not find them either. What did was to state the rule one step earlier: a host is never *sure* of an older chart than
it has been ready for. That needs one change and one crash.
