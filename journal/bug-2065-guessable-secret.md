# B2065: A secret of one newline was accepted

**Found by** an independent test. `echo "$UNSET" > secret` founded a cluster that anybody could operate.

**Cause.** `SecretFile` refused only a file of no bytes.

**Fix.** `up`, `node` and `witness run` demand 12 bytes, and 5 different ones, besides white space and zeros. An HMAC pads its key with zeros, so a file of those was the empty key. Other verbs take any secret, since they only compare it with a node's.

**Other ways.** Trimming the file would make a copy with a line end work. But it would silently change the secret and the operator's token of every cluster whose file ends in one, even if it was drawn from `/dev/urandom`.

**Cost.** A cluster with so short a secret must be given another. A long phrase that is well known still passes.

**Test.** `SecretFileTest`.
