# A node under three witnesses

The protocol has [its own page](witness-quorum.md). This one has the choices on the node's side: where the lease is tested, what placement keeps, and how founding and `recover` changed.

## The problem

One question, whether this process on this disk may serve, had four answers in 0.2.0. `RestartCheck` read the folder by messages and had 19 changing fields. `LeaseRenewer` read it again on a thread, and fell back on round trips with
every peer. `ProcessFence` and `MissedStarts` patched the holes of that fallback, and `LatestFounding` those of a folder that names its own witness. No check ran the rules that a node ran, since they counted ticks.
B237, B473, B503, B506, B508, B512 and B516 are all remainders of this.

## Where the lease is tested

| Option | Verdict |
|---|---|
| By interface, for each message, as `ProcessFence` did: shards and Raft had rules of their own, and the directory had none | Each exemption had needed a proof, and two were wrong (B237, B368) |
| When a thread hands its frames to the network | Frames that wait for a dial leave later, untested |
| **Just before the socket's write, for frames, pings and pongs, and before each reply to a client** | Chosen. It is one volatile read and two clocks for each system call, and none for each message |

A node without a lease still dials and exchanges hellos. That is how an empty folder learns its generation, and a superseded one that it may start again.

The identity machine first seemed to fit on an ordinary loop. But a loop may be held up for seconds under overload, and a lapse then turns overload into an outage. It has a thread of its own (`placedApart`), and its sockets another.
Its marks share the log's syncs, but no renewal waits for one.

While a node has no lease, its peers' silence says nothing about them. So a Raft leader does not count that time towards a demotion, nor the directory towards a repair (`Context.lacksLease`). Otherwise an outage of the
witnesses would end in repairs of whichever nodes got their leases back last.

## When an old disk sends its first mark

An old disk must not mark at once, or a start on the wrong volume would make the right one old. It must mark before it acknowledges anything, or the disk before it could come back and pass.

| Option | Verdict |
|---|---|
| Each replica asks its agent before it leads or follows | A new step in Raft, and every stored trace of it stale |
| Mark once the directory answers | A shard may have a leader while the directory has none. That was B398 |
| **Drop each outgoing append, snapshot and answer to one, until a mark is on two witnesses. The first drop asks for that** | Chosen. Raft repeats them. Votes pass, so a lost log still completes an election |

A node without replicas sends no such message, so the agent also claims the disk when a directory answers it.

An unvouched disk marks as soon as *one* replica has a leader, and the next start would then find it current. So the agent stores the doubt, and only `resume`, or the clearing of all its replicas, ends it. The first draft missed that.

## What placement keeps

The agent gets a verdict and the witnesses' topology, and stores which replicas are lost. The directory no longer logs marks, so a quiet cluster writes nothing to it, where it made two writes a second.

Records keep their positions. Ordering them by the topology's epoch alone looked enough, since only logged topologies are put. But two leaders' topologies of one epoch need not be equal: the founding entries come from each node's description.
And a directory whose log has gone back could count past the witnesses' epoch. The leader puts its record again every ten ticks, because a new generation begins without one.

Placement's checks now run the agent as a node does, against `IdentityModel`. That has no marks: a disk that went back is found old, or passes, as the check asks. Five planted bugs were about comparing marks, and left placement with that code:
`count-of-a-mark-is-ignored`, `lease-is-not-outwaited`, `mark-is-reported-before-it-is-judged`, `reply-to-an-earlier-start` and `starts-in-the-witness-are-ignored`. The last three needed a second record in the directory, and cannot be made any more.
Nor can the four of the fallback lease: `a-read-silences-later-reports`, `peers-vouch-for-a-paused-process`, `reported-start-is-ignored` and `restart-silences-a-report`.

## Founding

An empty node asks its peers for a topology for three ticks before it takes the witnesses'. At first it took theirs at once and passed it on, so old disks that awaited a recovery lost the topology that fits their data (`GenerationTest`). An old disk in its own place stops if the witnesses' topology has removed its node. A copy does not, since it may be all that is left to recover from.

Founders still agree among themselves on their settings, since that is where a wrong backup or retention time shows. The first then loads the witnesses. An empty folder takes their founding, and a bound one asks nobody: its identity
finds out whether they are another cluster's. That deleted the vote among peers and the file in which a machine remembered its founding.

The first founder stores the id that it draws before it loads the witnesses. Deriving it from the founders' nonces would need no file, but two copies of the same prepared folders would then found clusters with one id.

## `recover`

Survivors without leases cannot even exchange topologies, so `recover` first waits for those. It begins the generation at once only if nothing else can bring them: the folders are superseded, or new witnesses are named.

`--lost-are-off` is demanded only with `--witness`. Under the same witnesses the word adds nothing, since they refuse a recovery while they hear a lost node, and renew no lease of its generation afterwards. Demanding it always would have broken
every script that follows 0.2.0's manual.

## Left out

Hellos do not spread a newer set of witnesses. A node that was down during a `reset` to new addresses needs them in its description. Proved starts, which would keep clearances through an orderly restart, are not built.
