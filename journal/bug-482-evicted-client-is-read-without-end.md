# B482: an evicted client was read on though it took no reply

**Found by** an independent reading of the fix of [B405](bug-405-eviction-runs-half-a-multi.md), and then shown by the test. A client was evicted under `WATCH`, sent a million small commands and read nothing. Their refusals filled all the memory for owed replies, and the node closed it. Meanwhile any other library that had to wait for a reply to leave could be closed too.

**Cause.** The rest of an evicted transaction was read and answered whatever became of the replies. A refusal can be ten times as large as its request, and no eviction frees it.

**Fix.** Once three quarters of the clients' memory are owed, a rest of over 10,000 commands is read only as the client takes its replies.

**What failed.** The first fix held all of the client's unsent replies to the credit that [every library has](bug-406-stalled-readers-block-the-others.md). That caused [B484](bug-484-evicted-pipeline-runs-twice.md) and [B485](bug-485-evicted-writers-hang.md).

**Not chosen.** To keep the replies as counts, and write them as the client reads. Commands of alternating kinds defeat that, so it needs this limit too.

**Cost.** Such a client is blocked in its write if it does not read, and is closed after 30 s. Input that was read before the eviction is still answered in full.

**Test.** `NoResendTest.theRestOfAnEvictedTransactionIsReadOnlyWhileItsRepliesHaveRoom`.
