# Bug 65: errors printed no JSON under `--json`

**How it showed.** `recover --json` without `--accept-data-loss`, and `status --json --connect` to a dead address, printed nothing on standard output.

**Cause.** Every error of every verb ended in one place, which knew nothing of `--json`.

**Fix.** That place now prints `{"error": …, "exit_code": …}` as well, unless the verb has already printed its own document. For `check` it has an empty `checks` too.

**Test.** `JsonErrorsTest`, for five verbs, fails without the fix. `VerbsTest.oneNodeIsAClusterToo` now also sees that a refused `split` prints only one document.

**Cost.** None.
