# A key on a sound shard cannot be read while another shard is out

**Open.** In the scene `two-of-nine` of [testing/stress](../testing/stress/README.md), two nodes of nine died under load, and 3 of 27 shards lost their majority. Then the load was stopped.
Of the 88 hottest accounts on sound shards, 19 gave no value to a `GET`, the hottest among them. The audit passed. That run was short of CPU, so far more attempts were open than usual; at c8f9d869 a calmer one had 3 of 99.

**The cause,** from the protocol and not from a trace. A transfer between a hot account and a shard that then goes out has the sound shard's yes, which has been told. The other shard may have logged its yes too, and a client may have been told `COMMITTED`.
The sound shard cannot know, so a read that went before the attempt could be stale. [Reads wait for told votes](../docs/commit.md#reads), and only the lost shard can decide this one. One such attempt blocks every read of the key, and the hottest key is the likeliest to have one.

| Cure, none of them built | For | Against |
|---|---|---|
| Refuse such a read at once | Small. The read no longer holds up its connection for 1.5 s | The key stays unreadable |
| **The coordinator takes the vote back.** After a while without the other vote, it forgets this one and tells the shard, for which the vote is then untold again | Reads go before it by the rule that exists. Anyone who wants to commit must ask anew, and that discloses it | It holds only if nobody else was told: no answer to a `QueryVote`, no split, and no change of leader since the vote. A dead coordinator's attempts still block. A late copy of the first reply must not count, so replies need a number |
| The coordinator decides, and logs that | An attempt outlives any one of its shards | A second sync before each answer, and the log of decisions can be out too |
| Five replicas | It exists, and two nodes then stop no shard | More work for each commit |

The second looks best. It changes the commit protocol, so the shard's model and a planted bug come first. [B423](bug-423-a-read-passes-an-announced-commit.md) shows how the rule for untold votes can be broken without any check noticing.
