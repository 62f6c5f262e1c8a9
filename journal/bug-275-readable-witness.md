# B275: A witness folder that existed showed every hash

**Found by** an independent test. After `mkdir` with the usual umask, any user of the machine read the passwords' SHA-256 in the witness.

**Cause.** Only a folder that the node made was closed, and its files went by the umask.

**Fix.** An empty folder is closed as data folders are. Each record is made for its owner alone, which also covers a folder that cannot be closed, and one that is in use already.

**Cost.** All nodes must be the same user on the share.

**Test.** `WitnessPrivacyTest`.
