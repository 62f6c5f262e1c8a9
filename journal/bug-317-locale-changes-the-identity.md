# B317: the locale changed the cluster's identity

**Found by** an independent test. Under `fa_IR` a node refused its own folder, and `status` showed running nodes as down. A cluster named `bücher` did not start under POSIX.

**The cause.** The identity has the number of shards, formatted in the default locale. So were generations' names and the peer addresses of `up`. And the JVM decodes `--cluster` by the locale.

**The fix.** Those three no longer use the locale, and both programs set the root locale for whatever else they print. A folder that has other digits is respelled at its next start, and feed cursors with them are accepted (`LocalizedIdentities`).
The bytes of a name that the JVM could not decode are gone before `main`, so that refusal now names the locale as its reason.

**Rejected.** Refusing such a name outright, as for keys: a cluster that was founded and always run under POSIX would no longer start.

**What it costs.** A cluster that was founded with other digits must be stopped as a whole for this upgrade, since old and new nodes disagree on its identity.

**Test.** `LocalizedIdentitiesTest`.
