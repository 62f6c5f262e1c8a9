# An independent test of the checker's constants, assertions and excerpts

It read the fixes of B2030 to B2041, B2190 to B2194, B2270 and B2271, and ran about 60 small programs on the checker from before them and after. Each open find was then repeated through the launcher or a `main` method, with a control.

| Bug | What goes wrong | Before the fixes |
|---|---|---|
| [B2272](bug-2272-copied-constant-equals-nothing.md) | A check passes wrong code | The same |
| [B2273](bug-2273-searching-validator-knows-no-constants.md) | Conformance passes a wrong run, and fails a right one | The same |
| [B2277](bug-2277-plan-takes-an-equal-object-for-a-constant.md) | A plan passes while its whole fails | The same |
| [B2278](bug-2278-plan-in-a-static-initializer.md), fixed | A plan is accepted with a check of another piece | It was refused |
| [B2274](bug-2274-excerpt-copies-constants.md) | An excerpt replays as a pass | The same |
| [B2275](bug-2275-excerpt-names-a-refused-class.md) | An excerpt is refused | The same |
| [B2276](bug-2276-plan-is-refused-once-the-agent-loads.md) | A sound plan is refused | Only after a search |
| [B2279](bug-2279-second-jvm-gets-a-copy-of-a-constant.md) | A right check is inconclusive | The same |

**What held.** An assertion counts if a handler or a future swallows it, and so does a subclass of `BrokenPromise`. A search keeps apart objects that look alike in the fields of an enum. Late excerpts replay with nested sets and maps, an `EnumMap`, an `EnumSet` and a reversed `TreeSet`. A model that cannot be written keeps its finding.

**The changed tests** are as strict as before. `ModelTrapsTest` still wants the refusal that names the monitor, and now at any size too. The others follow a new name or parameter, or only add cases.

**Upgrades.** Two steps in the changelog were too narrow. A `BrokenPromise` that is made and never thrown is a violation now, and conformance also gives a model its inputs as they were sent.

**Not followed up.** Under `atAnySize`, a monitor that is split by `monitoredInGroups` is accepted for one that sees the whole piece. Addresses that several pieces might own, and the new rule on erasures, were only read.
