# A bulk load of fresh ids was shed

**How it showed.** Eight loaders started 0.4 s apart, with no fault, and a third to two thirds of their calls were refused.

**Cause.** Three growths of a long queue counted as overload, and each loader that joined was one. The test of loaders had only two for each coordinator,
so it could not show that.

**Fix.** When more clients wait than before, the length that counts as growth rises in proportion. So overload is a queue that grows for each client, as
that of a loader with a fixed window does not.

**Test.** `OverloadTest.loadersThatJoinOneAfterAnotherAreNoOverload`, with four, five and eight loaders for each coordinator, fails without the fix. The older
test stays as it was.

**Cost.** Overload that comes only from ever more connections is no longer shed early. It is still refused at the limit on the queues' memory, or once
clients resend.

**Review.** An independent review ran the script again, and saw all four cases of the test fail without the fix. It found nothing by reading, and tried no other load.
