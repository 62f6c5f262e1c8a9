# B278: `DELUSER` took a comment for names

**Found by** an independent test. `DELUSER loans # merged into cards` deleted `cards` too.

**Cause.** `acl` knew comments only at the start of a line.

**Fix.** A `#` on its own begins a comment anywhere. A `#` that begins a word may be a hash, so it begins none: `DELUSER` refuses it, as `SETUSER` does a malformed hash.

**Cost.** None.

**Test.** `AclVerbTest.aCommentNamesNoUser`.
