# B148. A `recover` that had been suspended restarted shards that were long recovered

**How it showed.** A `recover` was stopped with Ctrl-Z between two of its orders, and a second one succeeded. The first was continued while the node that it had chosen was cut off. Of 100 writes that were confirmed in between, 15 were lost,
and in a second scene all 100 reads were stale. An independent test of the operator's tools found it.

**Cause.** An order had no precondition. A replica obeyed any that came while it had no leader, and the order took its term from the clock at the moment of sending, so it outranked everything since.

**Fix.** An order names the term and the position that `recover` saw, and the replica ignores it if either has changed. A salvage names only the position, since a log that has lost its tables goes on electing leaders.
The new term is taken from the clock at the time of the look, so an order that is still obeyed is below any later recovery. `recover` takes the directory for restarted without the lost nodes only while its log shows that,
and no longer because it has sent the order.

**Tests.** `LateOrderTest`. Three of its six cases fail if the replica does not compare.

**Cost.** `PIECEWISE RECOVER FORCE` and `SALVAGE` take two more words. `recover` announces each restart before it orders it, so it also announces one that is then ignored.

**Review.** Both scenes now pass. An independent test continued a suspended `recover` in six disasters during splits and moves, and ran two side by side in three more. Each ended, and no later write was lost. It did not try a late salvage.
