# B308: States that differed in a record's identity were merged

**Found by** an independent test.

**How it showed.** `sent == current` on two equal records was violated in a deep search, and `exhausted` in an exhaustive one.

**Cause.** Copies and messages take records for values.

**Fix.** The agent watches `==`, and refuses it on two equal records or `Optional`s, with the line. On unequal ones it is false in every copy. The shortcut before `equals` is allowed. To keep the identity of all records would split states wherever equal values happen to be shared.

The store's own model of a shard was refused at once, in 26 checks: `VoteCommutativity` told equal votes apart by identity. It now goes by their places in a list.

**Cost.** Code that relied on such a comparison is refused. Each `==` on objects other than enums passes a hook.

**Test.** `IdentityTest.equalRecordsMayNotBeToldApart`.

**What a second independent test found (B360 and B366).** Any `equals` after `==` counted as a shortcut, which hid a bug, and one through an accessor did not. Both must now have the same operands.

**The other values.** `==` is now also refused on equal strings, numbers, times, `Bytes` and immutable collections, but for values of which the JDK keeps one object (`norMayOtherEqualValues`). That refuses comparisons of interned strings too, since a state does not say which are.

**The rest of B366.** `if (next != current) current = next;` is allowed, since either way ends in the same state (`aComparisonMaySaveAnAssignmentButNothingElse`). With anything more in its body it is still refused, even if the code is right.
Running such a handler both ways would not help: the ways differ, and a copy cannot tell which is real.
Nor can it be allowed when the operands are one object in the run at hand: a copy makes one object of equal values too, which is B308 itself.
It would take following each value's origin through calls, as through the `max` of `testing/known-issues/scripts/checker/harmless-identity-test-is-refused.py`. `SymbolicRun` stays within one method.

A check at run time could do without that: `==` means the same in every copy if at most one equal value is among the handler's inputs, since all others are then new.
But the inputs are the machine before the step, the message, the disk and the static fields. A random run changes its machine in place, so each step would first have to copy it, or the run be taken again at each such `==`.
That was not built. A mistake in it would pass broken code, whereas today's refusal names its line, and `equals` cures it.
