# B355: a very long Redisson batch ran several times

**Found by** an independent test of the fix of B249. With no fault, 200,000 `INCR`s in one batch ran up to four times, on a busy machine.

**Cause.** The node allowed 4 µs for each refusal that was still to come. Against a stand-in that refuses at once, Redisson took 9 to 29 µs to read one. The node itself took 11 µs, since a refused batch went to the coordinator again, command by command.

And the first commands ran before the node had seen how long the batch was.

**Fix.** `TimedPipeline` holds the writes of Redisson and go-redis until the pipeline has arrived. A command is priced at 30 µs. If all cannot be refused within 2.25 s, none runs, so a resend does no harm. Once one command is overdue, so are all behind it, since Redisson decodes no reply before it has the last.

The end of a pipeline is a silence at the end of a request, or of a line if it is not yet parsed: none for up to 33 commands, 30 ms for 1,000, and at most 100 ms.

**What failed.**

- The price alone, with quicker refusals. It moved the limit to 200,000 commands.
- The protocol error that [stops redis-py](bug-347-stop-reruns-a-long-pipeline.md). Redisson ignored it, and sent the batch five times.
- Letting every read break the silence. After a pause of 1 s, an independent test saw 751 single `INCR`s refused: Redisson's threads shared a connection, so their backlog never seemed to end. Now a read of up to some 30 whole commands does not break it. A stream of larger batches on one connection still can.

**Cost.** That silence is added to a pipeline's time, and to the 2 s of its first command. A batch of over some 65,000 commands is refused whole, as is one that takes over 1.5 s to arrive.

**What no server can cure.** A batch that stalls at such a place, for longer, has sent the same bytes as a short one whose caller waits. A server that ever runs the short one runs this part too. If the rest is then too long for Redisson to read in 3 s, it resends whatever the server does: replies come too late, a close or a silence is a reason by itself, and it ignores a protocol error. The copy equals a new batch. A longer silence only moves the case, and is added to every batch's time. A client that stands still while it reads can likewise miss its own 3 s, as with Redis. `stalled-batch-runs-twice.py` shows it with a stand-in, and is expected to fail.

**Tests.** `ClientTimerTest.noneOfAPipelineRunsIfItIsTooLongToRefuseInTime`, `norOfOneWhoseEndDoesNotCome`, `aSteadyStreamBehindABacklogIsServed`, `aLongPipelineThatTricklesInIsNotTakenForAStream` and `refusalsComeInTimeForTheClientToReadThem`.
