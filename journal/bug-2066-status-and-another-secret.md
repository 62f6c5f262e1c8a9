# B2066: `status` gave a false cure for a node with another secret

**Found by** an independent test. A node restarted on a copy of the secret that had gained a newline, and `status` said to wait until it had caught up.

**Cause.** A node with another secret looks like one that reaches nobody, and `status` asks without the secret.

**Fix.** Such a node now has no lease, and the cure for that names the secret. If `status` has a secret, it tries it on each node without a lease, and names those that refuse it. Every verb's refusal says that a line end or a byte order mark counts.

**Cost.** One more connection to each node that has no lease.

**Test.** `OtherSecretTest`.
