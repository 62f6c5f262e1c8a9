# B16. A folder from an abandoned history erases live replicas

**State: open.** An independent review found it at faa236d.

**How it shows.** A cluster is put back to Monday's backup, by a cold restore or by `recover`, and works on. Then one node gets its folder of Tuesday, when a shard had
been moved. The shard's three healthy replicas erase themselves, and all 40 keys that were written after the restore are gone. If Tuesday had a split instead, the node
stays `recovering` and some keys get no answer. Apart from that, an operator's clock that is a day ahead during one `recover` lets a folder from before the next one win,
and an acknowledged write is lost.

**Cause.** Histories have no names. Logs are ordered by the operator's clock, but the topology skips a fixed number of epochs (`Register`), and none after a cold restore,
so two histories use the same epochs. The directory's `Reign` recalls any later chart at any time, and `Host` takes a higher epoch for being caught up.

**The test.** `known-issues/run B16` runs [topology-of-an-abandoned-history.py](../known-issues/scripts/topology-of-an-abandoned-history.py), which is expected to fail.
It takes the route of the cold restore. The routes through `recover` and the wrong clock have no test here.

**The fix left to try.** Keep a list of random history ids in the chart and its fingerprint. Add one at each forced recovery, and at each reign that all members had to
elect. A host whose chart is no ancestor of a confirmed one must stop, or start empty. Accept a recalled chart only during `recover`, and refuse an operator's clock that
is far from the nodes' own.

**Why it was not built with the other changes to elections.** Three questions are unanswered. Nothing says which of two histories is right if a directory of [former nodes](bug-26-former-nodes-that-are-cut-off.md)
confirms the wrong one. A forced directory may hold a draft that never committed. And `recover` itself has to work with hosts whose histories have diverged. Logs also need terms that no other history uses.
