# What makes the search find more

**The problem.** At 2d27481 the plan found 82 of 89 bugs in a minute (one seed each, median 6.5 s, separate 8-core machines). All seven
misses were in replication. [The first tuning](search.md) had compared whole variants by a handful of finds, which was mostly noise.

## Every knob at once

Each *run* drew each setting at random and was charged its CPU time, and the search went on after a find. So every setting has all the
data, where a variant would have had a share. Below, 1 is as many finds as that much CPU gave on average. Each bug weighs at most 15 finds,
and **a tenth or two either way is noise**. The counting was a scratch patch, and no loser is in the history.

| 24 hard bugs, on their own component's checks | Low | High |
|---|---|---|
| Even chances for all steps, against priorities, swarms and restarts (0.7 to 1.3) | 0.26 | |
| Twice the crashes | 1.21 | 0.79 |
| Syncs, and local messages, a hundred times as eager | 0.93; 0.84 | 1.24; 1.19 |
| A second crash straight after the first | 1.07 | 0.93 |
| A spell that freezes what is in flight | 1.03 | 0.97 |
| Three times the timers; the mishaps | 1.04; 1.02 | 0.96; 0.98 |
| Twenty more, from losses to the length of a run | 0.8 to 1.2 | 0.8 to 1.2 |
| **Later, 15 bugs of the components that run on models** | | |
| Favour kinds of step that were seldom taken | 0.95 | 1.05 |
| The same chance for each kind, however many are ready | 1.04 | 0.96 |
| Faults aimed at the node that a model's step names | 1.00 | 1.00 |
| A model's steps told apart by three words, not one (kept: all of the table's had been "node") | 0.96 | 1.02 |

**The weights were already on a plateau**, which was the wrong guess: we had a dozen ideas, and expected half to pay. Even chances now get a
twentieth of the runs, and crashes, syncs and local messages were nudged. One batch also had to be thrown away: more timers broke a bound
that one check's model depends on, and that looked like 699 finds.

## What did pay

| Change | Why | Finds without, and with |
|---|---|---|
| **Old answers when a machine asks again** (`DejaVu`) | A stale reply harms only while its target waits for one. An echo at a random moment seldom meets that | `vote-for-an-earlier-start`, never found before: 0 in a third of the runs, 17 in the rest. Two more of its kind: 9 against 18 and 25 |
| Four times the duplicates; the checks now have two to three times | They ran out early | The three that gained most: 8, 7 and 16, against 31, 20 and 31. All 24: 0.94 and 1.06 |
| **Timers wait for messages** once faults stop | One step in fifty fired a timer early, so a walk of 10,000 came to a false timeout, and its election cured the stall. One cure in eight walks cleared the run | `new-suspect-gets-no-entry` and `window-is-never-freed`: none in 290 s of CPU each, though the first stalled many walks. Now seconds |
| **A crash at rest** | Other work brings about a recovery that would never begin by itself | `restarted-follower-keeps-its-place`: 0 and 4 |
| No class for each field that reflection reads (a JVM flag) | The compilers took a sixth of a short search | Steps in 14 s on one machine: 2.7 and 5.1 million. In 30 s on two: 10.7 and 13.6 |

Giving the last answers of the previous bout, in place of any, lost: 6 finds against 11. A dozen other sets of JVM flags gained nothing that
showed. The first compiler alone was as good for 8 s, and half as good for 30. The profile is now flat.

Three changes have no figure. A check whose runs are long gets up to three shares of the time. A search for starts that failed got four timers ([since undone](changed-tests.md)),
since one patch left the founding to a heartbeat, and half of replication's checks then never began. And a stall is judged by three walks, not eight.
The components' progress checks state their patience, so a livelock with a rising counter is a violation there; without one it stays undecided.

**One scenario came after a miss**, so its find is worth little. `deposed-leader-answers-reads` went unseen for a minute, because the participant's
driver sends nearly all requests before any answer. `participant.refines-shard.in-turn` sends one at a time, and made 4 of 10 finds. Two variants with richer workloads made none.
