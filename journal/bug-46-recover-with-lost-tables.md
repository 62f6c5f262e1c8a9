# `recover` waited for ever if tables were lost

**How it showed.** The only survivor's table was damaged, or two tables were and the third replica lagged. `recover` timed out at each run, and `status` said to wait for an election.

**Cause.** The command chose only among replicas with no gap between table and log. It also took an elected leader for a sign of recovery, though that leader had nobody to copy from.

**Fix.** If no replica has the commands that the latest log has forgotten, the command restarts the log from the replica that reaches furthest without a gap, even under a leader that cannot reign. If that replica
has no table, the shard starts empty, and the command says so. The damaged stores are kept. `status` names `recover` as the cure.

**Test.** `RecoverTest.recoveryEndsThoughTheLatestTablesAreLost`, for both cases. Both modes of the script pass.

**Cost.** The log entries after the gap are given up, since they need the rows before it.

**Review.** An independent review found that `recover` still waits for ever if it is [the logs that are all lost](bug-76-every-topology-is-damaged.md).
