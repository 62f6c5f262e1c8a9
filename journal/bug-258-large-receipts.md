# B258. `DECLINED` named an operation that was not false

**How it showed.** An independent test sent a `TXN` with twelve `GET`s of a megabyte each. It got `DECLINED 8`, and not 11, also when a later `ADDMIN` was false.

**Cause.** The limit of 8 MiB on what a part reads was applied before the rule for receipts. So was that of 16 MiB on what it examines.

**Fix.** In a part of a transaction with an id, the `GET`s after the receipt is sure to be too long read no value (`Receipts.withoutNeedlessReads`). So neither limit is reached, and less is loaded.

A second attempt by the coordinator, without the reads, was rejected unbuilt: its verdict and the receipt's length would be of different moments.

**Test.** `LargeReceiptTest`.

**Cost.** None.
