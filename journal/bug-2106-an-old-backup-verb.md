# B2106: the `backup` of 0.2.0 drops holds, expiry and guards

**Found by** an independent test, in 2 runs of 2. A machine that still had 0.2.0 backed up an upgraded cluster, and exited with 0. In the restored cluster a hold of 200 was a plain key, and never went back.

**Cause.** `PIECEWISE BACKUP` named no version, and the codec skips a last field that it does not know.

**Fix.** Each request has the highest version that its verb runs, and a node refuses one below the cluster's. A request of an earlier release has none, and is refused too. The feed sends the same command.
It is judged for each request, so a backup or a feed that runs through an `upgrade` ends there.

**The same elsewhere.** `recover` compares versions itself. `export` and `restore` of an earlier release read files, whose manifest has a format.

**Cost.** One short word in each request.

**Test.** `BackupRelayTest`.
