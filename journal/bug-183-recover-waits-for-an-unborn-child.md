# B183. `recover` never ended while a split was open

**How it showed.** One shard's disks had gone back, and a second waited for `recover`. A split of the second was under way, or was asked for afterwards. Every `recover` ran out of time, and nothing could end the split.
An independent test of the core found it. [B164's last repair](bug-164-watch-across-a-recovery.md) had caused it.

**Cause.** `recover` has every shard that leads log the name of the loss before it forces any. The child led, but held that order back until it had its slots, which only its parent could send.

**Fix.** A child logs the name before it has slots. It is asked again for as long as its table has another, since a parcel may replace the row.

**Test.** `ReconciliationTest.aChildThatWaitsForItsSlotsNotesALossToo` fails without the fix. With it, `recover` ends in both scenes of the first report.

**Cost.** None.
