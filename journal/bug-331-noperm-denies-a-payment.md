# B331: a committed payment was "rejected without effect" after `NOPERM`

**Found by** an independent test. A user lost the right to write, and a stored transaction was committed again.

**The cause and the fix** are those of [B246](bug-246-java-client-stays-noauth.md): a refusal of one copy says nothing of the others, so it now ends in `Unknown`.

**Test.** The second case of `JavaClientTest.aUserWhoIsRefusedLearnsNothingOfAPaymentUntilLetInAgain`.
