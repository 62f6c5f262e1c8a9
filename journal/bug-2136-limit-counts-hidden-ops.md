# The limit of 16,384 operations counted ops that the client had not sent

**Found by** an independent test. A `TXN` of 9,000 `XADD`s with a balance got "more than 16384 operations".

**Cause.** Each `XADD` and `RETURNAT` got a hidden `IfNumber` on its balance, and the limit was checked afterwards.

**Fix.** The limit counts the ops that were sent. A balance that was just checked is not checked again. The keys of the hidden ops still count towards the 1,000 keys and the 8 MiB.

**Cost.** A transaction can have about half as many ops again as the limit.

**Test.** `TransactionLimitTest`.
