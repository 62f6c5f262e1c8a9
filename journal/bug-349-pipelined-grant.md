# B349: A pipelined `SETUSER` revived a deleted user

**Found by** an independent test of the fix of B263. The grant waited behind others at a node that was cut off, and was made after a `DELUSER` elsewhere.

**Cause.** The two seconds in which a change must get its fence counted from its turn, and not from its arrival.

**Fix.** They count from its arrival. A change whose turn comes later takes the last fence that was read on its connection within those two seconds (`ConnectionFences`). If there is none, it is refused.

**Not taken.** Refusing every late change would refuse the end of a long, healthy pipeline. Counting from the arrival only after a slow request leaves the bug in a long pipeline of fast ones.

**Cost.** A change that has waited two seconds is refused if an earlier one of the same pipeline has named its user since the fence. It is in doubt if the directory has forgotten that fence.

**Test.** `RevocationTest.aGrantThatWaitedInAPipelineDoesNotUndoALaterDeletion` and `ConnectionFencesTest`.
