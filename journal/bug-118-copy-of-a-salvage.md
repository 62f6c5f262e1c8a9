# B118. A copy of a salvaged table made an old log trusted

**How it showed.** No check of the log ever salvaged, so `replication.forced-restart.salvage` was added: every client loses what the logs have forgotten, and an operator tells one replica to go on without it.
The check found a group that never served again, after 912 runs. This was not seen on a cluster, where the salvaged replica's polls would have to be lost for as long as two copies take.

**Cause.** The other two replicas were already trying to copy. Once the salvaged client had skipped to its new position, the old leader's client copied it, and the follower's client copied that. Both were then whole, so both were
cleared on the *old* log. As a trusted majority they elected one of themselves in a term above the forced one. That leader's client was far ahead of its log, so it never reigned, and the salvaged replica followed it for good.

**Fix.** A replica is trusted only while its client holds nothing beyond the end of its log (`Delivery.isBackedByLog`). The floor had demanded this only of what a client held at its start. The two now stay suspects, so only the salvaged log can win.

**Test.** The check, and its trace `copy-of-a-salvage-clears-an-old-log`. The check also fails if `ForcedRestart` never skips a gap, or if a replica with a leader ignores the order to salvage.

**Cost.** After an ordinary copy, a follower is trusted only once its log has reached the copy's position. The check takes about five seconds.

**Review.** An independent review read the fix for a replica that is never trusted again, and found none: an ordinary copy ends at a committed position, which the leader's log has. The older checks of `ForcedRestartChecks` are as strict as before.
