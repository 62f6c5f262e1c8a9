# B292. A repeated `MULTI` of `MSETNX`s was refused at every try

**How it showed.** An independent test sent a `MULTI` of 500 `MSETNX`s again, as after a lost reply. An idle cluster refused it 12 times of 12.

**Cause.** Each outcome is a guess, and each attempt corrected one guess.

**Fix.** After four wrong guesses the connection reads which keys exist, and works out all the guesses (`Obstacles`). They are still conditions of the transaction, so a stale read costs only time.

**Test.** `ExecJobTest`.

**Cost.** None.
