# B491: a backup waited for good for a shard that `recover` had dropped

**Found by** an independent test, from a lead by reading. Two followers of one shard logged a transfer with a new child of another, and only they survived. `recover` knew no child, and had no need to force their shard. A later backup stood at 100%, beyond its `--timeout`. Nothing was lost.

**Cause.** That shard's log cites the child for ever, and each segment of the feed begins by restating all that it cites. The cut waited until it had read every cited shard. Replies kept coming, so the timeout never fired.

**Fix.** The feed's rule now holds for backups too. A cited shard is gone once the owner of every slot has answered a read that was sent after the citation, and it is none of them. A child that exists has taken its slots before it can be cited, so those replies reveal it.

**Tests.** `BackupProtocolTest`. The checks of backups during a split cover a child that is cited before it is known. No check has a forced recovery during a backup.
