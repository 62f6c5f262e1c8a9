# B308: States that differed in a record's identity were merged

**Found by** an independent test.

**How it showed.** `sent == current` on two equal records was violated in a deep search, and `exhausted` in an exhaustive one.

**Cause.** Copies and messages take records for values.

**Fix.** The agent watches `==`, and refuses it on two equal records or `Optional`s, with the line. On unequal ones it is false in every copy. The shortcut before `equals` is allowed. To keep the identity of all records would split states wherever equal values happen to be shared.

The store's own model of a shard was refused at once, in 26 checks: `VoteCommutativity` told equal votes apart by identity. It now goes by their places in a list.

**Cost.** Code that relied on such a comparison is refused. Each `==` on objects other than enums passes a hook. Strings, boxed numbers and immutable collections are not judged.

**Test.** `IdentityTest.equalRecordsMayNotBeToldApart`.

**What a second independent test found (B360 and B366).** Any `equals` after `==` counted as a shortcut, which hid a bug, and one through an accessor did not. Both must now have the same operands. A harmless `if (next != current)` on equal records is still refused.
