# B2274: an excerpt copies constants, and replays as a pass

**Found by** an independent test. Conformance rightly failed a till. `replay` of its excerpt said that the model explains all of it, and exited with 0. Both validators do that.

**Cause.** The model kept an immutable constant of a plain class. The excerpt has its fields, so the replay gets a new object, which does not equal the constant.

**Open.** A cure: write a constant as the path from its static field. Until then, replay each excerpt as it is cut, and say so if the violation does not recur.

**Test.** `checker/conformance-confuses-constants.py replayed`, which is expected to fail.
