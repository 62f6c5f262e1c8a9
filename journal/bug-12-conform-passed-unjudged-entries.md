# Bug 12: `conform` passed entries that it had not judged

**How it showed.** With `split-misses-the-middle` planted and a move of another shard stalled, `conform` said "pass" and exited with 0. Once the
move had ended, the same split failed the same recording.

**Cause.** Guides look ahead: to a move's end, to the proof of a reign, and to a shard's log. Entries that still waited when the recording
ended were never judged, and the verdict stayed a pass.

**Fix.** At the end of a recording, and at a gap, `Follower.finish` tells the guide that nothing more will come, and judges what waits. An open
move stays undecided, and an unproven reign counts as if its replica had crashed. If a guide still cannot go on, the verdict is inconclusive.
Calling every wait inconclusive would have been shorter, but a busy cluster always has one.

An excerpt now begins 200 entries before the violation, and not before the last entry that was read. It is judged only up to the violation,
since it lacks the keys of later entries.

**Tests.** `UnfinishedRecordingTest` for a move and for a reign, and `ConformanceTest.entriesThatWaitAreJudgedAtTheEnd` and
`entriesThatAreNeverJudgedAreInconclusive`. All fail if the last step is left out.

The script that first showed the bug could not tell on a quick machine: its split was rolled back before `conform` ran, probably because the
directory had not yet noticed the paused node. With a wait of 4 s before the split, the old code exits with 0 and the new code with 1.

**Cost.** None for a node. Older excerpts cannot be replayed.

**Review.** An independent review reran the script with that wait, and `conform` exits with 1. It read each guide's last step, and tried no other recording.
