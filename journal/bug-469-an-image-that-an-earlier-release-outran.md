# B469: a copy that 0.1.0 had continued was undone only in part

**Found by** an independent test of the fix of [B388](bug-388-half-a-copy-has-half-a-transfer.md). No release has it.

**How it showed.** At cluster version 1, a replica began a copy, went back to 305d4910 and copied further, was upgraded again, and was the sole survivor. `recover` said that the copy was undone,
but 32 of 40 transfers were half applied and unlisted, and `DBSIZE` was wrong.

**Cause.** The before-image grew just ahead of the chunks, and relied on the table's own rows beyond its end. 305d4910 replaces those without moving the position, by which the image was checked.

**Fix.** The image is made whole before the first row is replaced, so it relies on nothing that another release may change. One that is not whole at a start is discarded.

| Option | Verdict |
|---|---|
| Store the latest copied position beside the image, and compare | On an idle shard, 305d4910 leaves that position as it was |
| A mark at the lowest key, which the first chunk of 305d4910 deletes | It lies among the client's rows, so every scan and chunk must hide it |
| Discard a partial image at every start | A plain restart in mid-copy would bring B388 back |
| Make the image whole first | Chosen. It also removes a case |

**Cost.** The same rows are moved, but first. The source sends the first chunk again for each page of 512 KiB, which is up to a quarter more traffic. The chunks that count are closer in time than they were.

**Tests.** `TornTableTest.whatAnEarlierReleaseHasCopiedSinceIsUndoneToo`, and the test after it.
