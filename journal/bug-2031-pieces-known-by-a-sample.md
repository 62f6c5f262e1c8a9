# B2031: a plan took two pieces for the same, though they built their created machines differently

**Found by** an independent test.

**How it showed.** A factory gave the founding shard a quorum of 2, and created shards a quorum that was a parameter. The plan was about `shards(1)`, and its check ran `shards(2)`.
It passed, exhausted and without `atAnySize`. `shards(1)` broke an assertion in two steps.

**Cause.** `PieceIdentity` called a factory only at the piece's starting addresses, or at one made-up address if it had none.

**Fix.** Without `atAnySize`, a plan also compares the factories, by class and by what they capture. One that cannot be copied equals only itself. Shared models are left out, since all their addresses are known.
The rule that no check assumes its own model keeps the looser comparison, which refuses more there.

**What else was considered.** More sample addresses: a factory can tell any name from the rest. Comparing at the addresses that the checks created: that refuses no sound plan, but a plan is verified
before any check runs, and remembered verdicts would have to keep those addresses.

**Cost.** A sound plan is refused if it writes the same lambda twice, or if its factories capture unequal values that make no difference. The refusal says what to do.

**Test.** `piecesThatBuildTheirCreatedMachinesDifferentlyAreNotTheSame`.
