# B126: reads across many shards stall a node long after their clients have gone

This bug is partly fixed, and still open. An independent review found it. It shows at faa236d too.

**How it shows.** For 15 s, 400 clients pipeline `MGET`s of 96 values of 16,000 bytes, one on each shard of a single node, and then leave. The node did not answer a `SET` of another key in the next 33 s.
Under a like load it served a read again after about 80 s. We saw no wrong answer and no crash, but `docs/wire.md` allows only a delay of a few seconds. With values of one byte and 200 clients there was no delay.

**Cause.** An attempt that was undecided for 200 ms made each of its parts ask all the others, which is 9,120 questions for 96 parts, and they asked again until it was decided.
One dump had 590,000 such questions and answers, and another 1.2 million. The decisions wait behind them, and a node whose threads are congested reads no socket.

**What is fixed.** A part's wait, before it first asks and between askings, is multiplied by one for every eight fellows that it has yet to hear from. Nothing changes for attempts of up to nine parts.
Both tests of `WideAttemptTest` fail without this. With it and the fix of [B127](bug-127-large-reads-on-one-thread.md), the `SET` was answered after 4 s and 1 s in two runs of the script.
In the first we counted inputs, and the questions were never among the costliest. We did not run the script with either fix alone.

**Cost.** If the decision on an attempt of 96 parts is lost, and its coordinator is not suspected, its keys are held for 2.4 s instead of 200 ms. A suspicion, a new leader and a wound still start
the asking at once, but questions that get no answer are repeated up to twelve times later.

**A second route.** An independent test of that fix restarted one of three nodes under `MSET`s across 256 shards, and in two of three runs no node answered for over a minute. A new leader, or one that suspects a coordinator, asked about all its attempts at once.
A shard now asks about one wide attempt at a time, and about the next once that is decided, or after one patrol for every eight fellows that it has asked. `WideAttemptTest.newLeadersAskAboutOneWideAttemptAtATime` fails without that. The first form of that fix always waited, and a second test found that it kept keys locked for up to 78 s on an ordinary cluster of 16 shards (`andAboutTheNextAsSoonAsThatIsDecided`).

**What remains.** With the standard heap and 30 s of the same load, the `SET` was answered after 1 to 7 s in four runs. With a heap of 512 MiB on a busy machine, seven runs ended in other ways: the `SET` was answered after 0, 13 and 21 s, once it had no answer after 22 s,
twice the node ran out of heap, and once it could not be reached. Under the load about 250 MiB were live, most of them the two million keys of 20,000 waiting reads. What takes the rest once the readers leave was not traced.

**What to try.** From reading the code: a request that waits in the coordinator's `AdmissionQueue` runs even if its connection has closed, and waits for any time as long as the queue moves. So tell the
coordinator when a connection ends. A client that has closed looks like one that has [half-closed](bug-50-half-close.md) until a reply is written, so its first request would still run.
A backlog that outlasts the longer wait can also still start the questions.

**Test.** `known-issues/run B126`, which is expected to fail. It has the 30 s of load and the small heap, and allows 20 s, so a fast machine may pass it.
