# A node whose clock was behind answered a committed `TXN` with `-ERR`

**How it showed.** A `TXN` with a deadline 59 minutes off committed. The same bytes, sent through a node whose clock was two minutes behind, got
`-ERR UNTIL is further off than the retention time`, which a client takes for "nothing was written".

**Cause.** The parser judged the deadline by the local clock, before anybody had looked the id up.

**Fix.** The parser has no clock any more. When a deadline looks too far off, the coordinator asks the id's shard, with the request that it already uses
for deadlines that look past: it asks to expire the moment just before the deadline less the retention time. An outcome on record is the answer. If most
of the shard's clocks have passed that moment, the deadline is near enough, and the transaction runs. Only otherwise is it an error. So one slow clock no
longer refuses new ids either. The moment that expires is one that most clocks have passed.

**Tests.** `coordinator.refines.early-resend`, with the trace `slow-clock-refuses-a-resend`; two cases in `CoordinatorTest`; and two more assertions in
`WrongClockTest.oneFastClockMakesNoDeadlineExpire`. The case `UNTIL 1501` left `CommandTableTest`, since the parser no longer decides it. `CoordinatorTest`
now pins the same boundary to the millisecond, and `WrongClockTest` the error on the wire.

**Cost.** A deadline that looks too far off takes a round trip and a poll of the shard's clocks. While the shard cannot tell, as with one replica down and
the other two in disagreement, the answer is `-TRYAGAIN`.

**Review.** An independent review found no way to an error for an id on record. It did find a bug that the fix had caused. `UNTIL 9223372036854775807` used to be too far off, and had become
the number that stands for no deadline. Such a `TXN` ran, and could run again after the retention time. The parser now takes it for a millisecond less
(`CommandTableTest.theLatestDeadlineIsNotTakenForNone`, seen to fail).
