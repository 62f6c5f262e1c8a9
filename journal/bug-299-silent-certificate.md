# B299: A certificate expired silently, and a waiting node ignored renewed files

**Found by** an independent test. No client could connect, no log said why, and `status` advised starting the nodes. A node that waited for its peers with wrong files still waited 45 s after they were renewed.

**Cause.** `Tls.refresh` judged only files that had changed, and only a node that served called it.

**Fix.** A thread refreshes the files from the start of `node`. It logs a warning each hour as the expiry nears, and an error after it. `status` names each silent node whose certificate it refuses.

**Cost.** With TLS, `status` dials each silent node once more.

**Test.** `CertificateLifeTest`.
