# B355: a very long Redisson batch runs several times

**Open** for the longest batches.

**Found by** an independent test of the fix of B249. With no fault, 200,000 `INCR`s in one batch ran up to four times, on a busy machine.

**Cause.** The node allowed 4 µs for each refusal that was still to come. Against a stand-in that refuses at once, Redisson took 9 to 29 µs to read one. The node itself took 11 µs, since a refused batch went to the coordinator again, command by command.

**Done.** A command is priced at 30 µs, so refusals begin sooner, and at once with 70,000 commands behind. And the connection itself refuses the rest of a refused batch that is overdue. The price alone was not enough.

**What remains.** The first commands run before the node has seen how long the batch is. If refusing the rest and reading the refusals take over 3 s, Redisson sends all of it again. 200,000 now end in 2.8 s on a busy machine, so that is near the limit.

**Cost.** More of a batch of over some 50,000 commands is refused.

**Test.** `ClientTimerTest.refusalsComeInTimeForTheClientToReadThem`.
