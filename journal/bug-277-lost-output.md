# B277: The users' only backup could be empty, or impossible to set again

**Found by** an independent test. `acl list` onto a full disk exited with 0. A user with 1,200 patterns gave a line that `acl` refused.

**Cause.** `System.out` and `PrintWriter` swallow errors, and only `feed` and `export` went round them. `SETUSER` took at most 1,000 words.

**Fix.** Every subcommand ends by asking both for errors, and exits with 1 if there was one. `recover` asks after each line about a loss, before it takes the step. `SETUSER` is limited by bytes, so that any listed line fits. Three more lists could not be set again: one with words that are not UTF-8, which are now escaped; one at the limit of 256 KiB, where the default user's line did not fit; and one where `off` took a byte more than `on`.

**Cost.** A subcommand whose pipe is closed early, as by `head`, may exit with 1.

**Test.** `FailedOutputTest`, and `AclVerbTest.whateverItListsCanBeSetAgain`.
