# Bug 61: `down` said "Stopped" while a node ran

**How it showed.** A node whose pid file was missing ran on after `down`. And after an ordinary `down`, a folder was often locked for up to 31 ms more.

**Cause.** Processes were found only through pid files, and taken for gone once their arguments could not be read, which is before their files close.

**Fix.** `down` looks through all processes for the nodes of its folder, and returns only when there is none and no node's folder is locked. If a process that it
does not recognise keeps a lock, it exits with 1. Waiting for process ids was not chosen, since a zombie that nobody reaps keeps its id.

**Test.** `VerbsTest.downStopsANodeThatHasNoPidFileAndLeavesItsFolderUnlocked` fails without the fix. The two scripts that first showed the bug no longer do.

**What failed.** At first `up` also took a locked folder for a running node. It then refused new settings just after a `kill -9`, and `ConformTest` failed. It now looks only at processes.

**Cost.** `down` reads the list of processes a few times.

**Review.** An independent review reran both scripts. It also renamed a running cluster's folder, with one node paused and one pid file wrong. `down` then recognised no process, and
rightly exited with 1 because of the locks.
