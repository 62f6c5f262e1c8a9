# B352: `recover --witness` took the users of a drill

**Found by** an independent test of the fix of B264. A copy had been tried out with a spare witness. The original was later recovered with that folder, and got the copy's users.

**Cause.** A node took the users of every witness that `recover` had it look at, if their epoch was higher. Epochs of two histories cannot be compared.

**Fix.** A look takes nothing. When the new generation is prepared, every survivor takes the users of the witness that it knows. Before a record is voided, the first survivor takes its users only if it is of the survivor's generation, or of the one that superseded it.

**Cost.** A witness that hangs delays each survivor's step by up to four seconds. The step waits for the replica to have the users, but not for its sync. So a power cut of all survivors just as the record is voided could lose them.

**Test.** `RevocationTest.recoverTakesNoUsersFromTheWitnessOfACopy`.
