# B64. One cut link kept a key locked

**How it showed.** Two leaders lost each other, and both still reached a third node. A transfer between their shards stayed in doubt, and nobody could read its keys until the link was back.
An independent review found it at faa236d.

**Cause.** Only a leader asked about a vote, only a leader answered, and only straight to the asker.

**Fix.** After three questions in vain, about 0.4 s, a leader also has its own followers ask, and they pass the answers back (`Relay`). An answer is a durable fact, and the shard's model already let any replica ask.
The questions by which votes are forgotten take the same way once forgetting has stalled. A follower keeps no state for this, and an answer is passed on only once, so none can circle.

**Test.** `CutLinkTest`. Both cases fail without the relay. The script now has 59 of 59 reads served while the link is cut.

**Cost.** While an attempt stays in doubt, each further question takes 11 messages between shards of three replicas, and not 3. A shard with a single replica has no follower to ask through.

**Review.** An independent review read the relay and found no fault. The script had 60 of 60 reads served.
