# B169. A backup that was copied over its folder was not restored

**How it showed.** A cold backup was put back with `cp -a`, without erasing the folders first. After `recover`, all 1,598 later transfers were still there, and nothing said so. After more writes, one shard came back empty beside the other's present state.
An independent test of the operator's tools found it.

**Cause.** The newer segments of the log stayed beside the backup's, and were taken for its continuation, or for damage.

**Fix.** Such a folder has two markers, of which one at least is a copy. A node refuses it before it opens any store, and says what to do. A copy's markers are now deleted before the new one is made, so that a crash cannot leave that mixture.

**Test.** `PlaceTest.suchAMixtureIsRefusedButAPlainCopyIsNot`.

**Cost.** One such folder among sound ones used to be refilled unattended, and now needs an operator.
A copy of a folder whose node crashed just as it replaced its marker is refused too, until one marker is deleted.

**Review.** An independent test broke the first fix, which looked for an original beside a copy, by copying one backup over another. `PlaceTest.soAreTwoBackupsInOneFolder` has that case.
