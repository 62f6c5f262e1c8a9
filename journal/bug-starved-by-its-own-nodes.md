# A test was called starved by its own nodes

**Found by** CI. `RecoverTest.splitsThatOnlyTheTablesRememberGetTheirOwnChildren` was `STARVED` on a machine where nothing but the suite ran. It was the only failure of 2,719.

**The cause.** The runner added up the time of the threads that were alive at the end of a sample. So the time of every process that was killed during the sample counted as that of "other programs".
This test kills six busy nodes and at once starts six more, of whose threads up to 35 wait for three cores. A sample across that moment showed much waiting and little running.
Samples were meant to be 1.5 s long, and three in a row were needed. But they were taken by the thread that also deletes the folders of finished jobs, and one sample of 4 s was enough by itself.

We sampled the test every 0.2 s, and applied both ways of counting to every window:

| Window | Windows | Starved, by living threads | Cores that it seemed to get | Cores that it got | Starved, by all its time |
|---|---|---|---|---|---|
| 1.5 s | 211 | 1 | 0.92 | 2.43 | 0 |
| 4 s | 199 | 3 | 0.96 | 2.70 | 0 |
| 6 s | 190 | 5 | 0.96 | 2.79 | 0 |
| 10 s | 172 | 6 | 0.95 | 2.81 | 0 |

The cores are those of the last such window, and each of these ends just after the second `up` begins. CI's own samples were not kept, so that its sample was late is inferred.

**Wrong guesses.**

- *Batch jobs take the cores.* Beside three busy loops at a batch job's priority, the test got at least 2.0 cores in every sample in which more than three threads waited.
- *The hypervisor takes them.* It does take time from this machine, but in a busy hour never more than 25% of three neighbouring cores for 4.5 s.

**The fix.** `CpuUsage` reads each process's own time and that of the children which it has reaped, so nothing is lost when a thread or a process ends. The detector has a thread of its own,
since a long sample could also hide a true starvation in its average. The limits are unchanged. A finding now gives the numbers, with the hypervisor's share, so the next one will explain itself.

**What it costs.** One more thread for each cluster's job.

**Test.** `StarvationDetectorTest.theTimeOfAKilledProcessStaysWithItsJob`. It fails if reaped children are left out. With a second cluster on their cores, three cases of `JavaClientTest` were rightly called starved.
