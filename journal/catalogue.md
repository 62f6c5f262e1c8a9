# Proving the planted bugs

A search that misses a patch has missed nothing unless the patch is a bug, and a search's own trace cannot settle that. So a bug
gets a schedule, written by hand from the code, that breaks a promise with the patch and runs cleanly without it.
[bugs/README.md](../bugs/README.md) has the language.

## Why schedules name exceptions, not steps

A trace lists every step, runs to hundreds of lines on the whole stack, and diverges when any message changes. A schedule says only
what is unusual (this is lost, that is late, this timer fires), and all else happens in order. That is 5 to 20 lines, and the same
lines fit both the sound code and the planted. Only this way was built.

- **They run on real classes from the connection to the log**, or on the log alone. Only clients, and in `store` the giver of the
  order to split, are stand-ins. No model of a lower layer can make a bug look real.
- **A bug's classes get a class loader, not a process.** A `URLClassLoader` failed now and then, as closing one closes the cached jar
  files of the others. The loader now reads the bytes itself.
- **Two of our own mistakes.** `repeat 5 ask ... & wait 3` first repeated only the asking, so the sound code "stalled" too. And
  `eventually Lead` was satisfied by the founding election. Playing each schedule both ways showed both.

## What is proven

Five more harmless changes and five bugs of held answers have been added since, with no schedules. Of the first 99 patches, 88 are bugs in code, 6 are in models, and 5 are harmless. **67 of the 88 have a schedule.**

| Among the 67 | Wanted | Have |
|---|---|---|
| In the commit protocol | 10 | 22 |
| Need commit and replication, or resharding, to interact | 8 | 20, of which 9 also carry `commit` |
| Eight or more specific steps | 10 | 12 |
| Only block progress | 3 | 9 |
| Published elsewhere | | 17, all that carry the tag |

They end in a reply that no serial store or directory could give (28), a monitor (20), a stall (13), an assertion (5) or an exception (1).
A stall is a bounded finding: a simulated minute without faults, after five more requests where a client would give up, or 5,000
steps of messages with no timer. Four bugs without the `progress` tag are shown only as stalls, so the worse harm that their headers name is not proven:
`last-parcel-leaves-before-it-is-logged`, `late-first-parcel-resets-the-child`, `parent-settles-for-its-child` and
`busy-by-the-committed-chart`.

**22 bugs lost the tag `deep`.** Their authors had guessed, and the schedules need only 3 to 7 requests, faults, holds, timers and
late deliveries. A schedule gives an upper bound, so a shorter one may exist for the 12 that remain. For a bug with no schedule the tag is still a guess.

These 21 have **no schedule**. All other bugs in code have one.

| Why | Bugs |
|---|---|
| Only real processes show them | `log-is-never-synced`, `split-misses-the-middle` |
| Two lost disks are beyond the promises | `two-lost-logs-elect` |
| We found no way with three voters, and the stage has no more | `old-sync-counts-for-new-entries` |
| Tried: the connection's model has no `DBSIZE`; the run broke nothing | `new-keys-are-not-counted`; `split-ordered-before-the-child-runs` |
| Not tried | `leader-never-fetches`, `taken-is-ignored`, `chunk-of-an-earlier-copy`, `query-before-the-reign-is-proven`, `both-sides-commit-the-whole-part`, `generation-stays-behind`, `late-move-is-obeyed`, `scan-runs-past-the-split`, `deposed-directory-vouches`, `news-with-a-gap-is-taken`, `re-aimed-move-forgets-its-guests`, `ready-while-leaving`, `repeat-answered-from-the-draft`, `retired-replica-forgets-its-last-entry`, `retired-replica-forgets-its-term` |

## Bugs that the checks were not tuned on

Most patches were written by those who wrote the checks, and the checks were improved until they found them. The ten in
`bugs/held-out` were written from the components' code, before any was measured, and no check was changed. Their author had seen
the other patches and the whole-system, replication and connection checks, but not the checks of the participant, coordinator or placement. Each has a
schedule. Each was measured **once**, at cfb282a on a busy machine: `./piecewise bugs NAME --seeds 1 --no-whole --threads 8 --time 60s`.

| Bug | Seconds | Of CPU | Found by |
|---|---|---|---|
| `batch-in-doubt-runs-again` | 8.5 | 38 | `connection.refines.pipelines` |
| `late-report-ends-the-next-move` | 12.1 | 49 | `placement.refines-model.upkeep` |
| `look-up-is-taken-for-a-commit` | 15.8 | 52 | `store.resharding` |
| `one-yes-resolves` | 16.6 | 58 | `store.resharding` |
| `settled-one-stamp-early` | 21.3 | 72 | `participant.progress.anything` |
| `fellow-is-told-before-the-log` | 15.2 | 82 | `participant.refines-shard.surveys` |
| `withdrawal-aborts-outright` | 22.8 | 105 | `coordinator.safety.ledger` |
| `second-watch-renews-the-first` | 38.8 | 195 | `connection.refines.deep.calm` |
| `busy-by-the-committed-chart` | 39.7 | 324 | `placement.refines-model.resharding` |
| `recovered-seat-stays-free` | 57.9 | 372 | `participant.progress.coordinators-die` |

All ten were found, the last with two seconds to spare, so another seed may miss it. None of them is deep. Two were found first by
`store.resharding`, which runs the whole store and not a piece; we did not measure how long the pieces alone need. The control was
not run on them.

The five harmless changes raised no alarm, in one run each of 45 s on 4 threads. The clock ended those runs, so each is
"inconclusive" and not a pass.
