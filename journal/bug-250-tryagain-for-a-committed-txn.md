# B250: a committed `TXN` ended in `TRYAGAIN`

**Found by** an independent test. A node was paused for 7 s, and 10 of the 16 calls for which redis-py raised `TryAgainError` had committed.

**Cause.** redis-py had sent each again, unseen. The node refused those copies for the pause, without a look at their ids.

**Fix.** When the coordinator refuses a `TXN`, `RefusalLookUps` asks for its id's outcome, within the same 2 s. If there is one, the client gets `-INDOUBT`. It also does if the look-up fails where copies are likeliest: within 2 s of a pause, and while the node starts.

**Still open.** A node that is cut off, sheds the connection, or cannot reach the id's shard at another time says `-TRYAGAIN` without having looked. It has no way to look, or no time, and it is promised to refuse there with that very word. So two promises conflict, and the manual says to send the same id again.

**Not chosen.** Answering every refused `TXN` with `-INDOUBT` closes that gap. But it breaks those promises, and no client could learn any more that a payment was not made.

**Cost.** A read for each such refusal, which comes up to 0.3 s later. A first copy may now get `-INDOUBT` too. After a pause of 22 s under load, the outside check of the promises counted 1,439 of 4,781 commands as run, since it takes any reply but a refusal for that. Those that it showed were such `TXN`s.

**Test.** `RefusalLookUpsTest`.
