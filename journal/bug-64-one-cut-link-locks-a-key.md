# B64. One cut link keeps a key locked

**State: open.** An independent review found it at faa236d.

**How it shows.** Two leaders lose each other, and both still reach a third node. A transfer between their shards stays in doubt, and nobody can read its keys until the link is back.

**Cause.** Only a leader answers another shard's question about a vote, and only straight to the asker. A follower drops the question.

**The test.** `known-issues/run B64` runs [one-cut-link-locks-a-key.py](../known-issues/scripts/one-cut-link-locks-a-key.py), which is expected to fail.

**The fix left to try.** Let a follower pass a repeated question on to its leader, and the answer back. Votes are durable facts, so they may be relayed.
