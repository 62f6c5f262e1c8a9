# Bug 65: errors printed no JSON under `--json`

**How it showed.** `recover --json` without `--accept-data-loss`, and `status --json --connect` to a dead address, printed nothing on standard output.

**Cause.** Every error of every verb ended in one place, which knew nothing of `--json`.

**Fix.** That place now prints `{"error": …, "exit_code": …}` as well, unless the verb has already printed its own document. For `check` it has an empty `checks` too.

**Test.** `JsonErrorsTest`, for five verbs, fails without the fix. `VerbsTest.oneNodeIsAClusterToo` now also sees that a refused `split` prints only one document.

**Cost.** None.

**Review.** An independent review ran 22 failing commands through the launcher, and found that the fix had caused a new bug: a refused `split`, `move`, `drain` or `remove` printed two documents.
Only the verb's writer was watched, and picocli replaces that when it first makes one for the root command. Tests in one JVM give the root a writer, and so could not see it.
The root's writer is now the one that is watched. `JsonErrorsTest.aVerbThatFailsAfterItsOwnDocumentGetsNoSecond` runs in a process of its own, and fails without that.
It also found that the spelling `--json=true` got no document for an error. It does now, and `JsonErrorsTest` tries it.

A second review read that change, and found no fault.
