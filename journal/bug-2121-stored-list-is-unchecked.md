# B2121: A flipped bit changed an id in the list that `recover` stores

**Found by** an independent review of the code, and shown by a test on the files.

**Cause.** Three survivors store each page with no checksum, and `recover --list` took the last copy that it read.

**Fix.** A page's file has a CRC-32C in its name. A node says that a page is damaged, and does not pass over it, or a list that had lost its last page would look whole. The verb takes a good copy, and fails if there is none.
Pages of 0.2.0 have no checksum, so most of their copies must agree.

**What else was considered.** With the checksum inside the file, damage to it could make the page pass for one of 0.2.0.

**What is left.** The only copy that answers of a page of 0.2.0 cannot be checked.

**Test.** `StoredReportTest`.
