# Bug 10: `--load` from a pipe founded an empty cluster

**How it showed.** `up --load <(zcat keys.gz)` exited with 0, and the cluster had none of its 1,000 keys.

**Cause.** Each file is read twice: for the digest that ends the cluster's name, and then for its keys. The first reading used the pipe up.
Nothing tied the second reading to the first, so a file that changed in between also gave founders different rows under one name.

**Fix.** `CommandFiles` refuses anything but a regular file, and keeps the SHA-256 of each. It hashes again the very bytes that it parses, and
fails if they differ. Both refusals exit with 2 before any node is founded. Saving a pipe to a scratch file was not chosen, since the operator
can do so and knows where there is room.

**Tests.** `LoadingTest.aPipeFoundsNothing` and `aFileThatChangesAfterItsDigestFoundsNothing`. Both fail with the two checks taken out.
The script that first showed the bug now sees the refusal.

**Cost.** Each byte is hashed three times instead of once. That was not measured. Names of clusters are as before.

**Review.** An independent review tried a named pipe, `/dev/stdin` from a pipe, `/dev/null`, a folder, a file of `/proc`, and disks of eight sizes that were too small. Each exited with 2.
`/dev/stdin` from a regular file loaded its keys.
