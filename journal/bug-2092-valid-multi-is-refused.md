# A valid MULTI was refused at every try

**Found by** an independent test. Four `MSETNX`s that found their key, and four that followed a `DELIFEQ` of theirs, got `-REFUSED` 5 times of 5 on an idle cluster.

**Cause.** `Obstacles` had its own list of what ops do, in which neither `DELIFEQ` nor a past time deleted. After four wrong guesses the job read again, and threw away what the store had corrected.

**Fix.** `Obstacles` runs the ops with `OpEvaluator`, and reads the value and the time of a key whose deletion depends on them. A new read changes only the guesses behind the last correction, and the job has enough tries to correct them all. Keeping the corrections alone would have cost a request for each `MSETNX`. That is still so behind a patch or a rename of a value that was not read, and for values of more than 8 MiB in all.

**Cost.** That read may fetch values.

**Test.** `ExecRepliesTest.msetnxsBehindAnyKindOfDeletionTakeOnlyAFewRequests` and `guessesThatAReadGetsWrongAreCorrectedForGood`.
