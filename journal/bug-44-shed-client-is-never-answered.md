# A client that was being shed could never be answered again

**How it showed.** Over links of 10 or 25 ms, a client sent 3,000 committed transfers again, and backed off after each refusal. After 90 s on an idle cluster,
most had no outcome.

**Cause.** A shed client's `TXN` was answered `-INDOUBT` after a fixed 40 ms, which was less than a lookup took. Each refusal renewed the shedding. And
lookups were not reported to the limits, so while all requests were resends, neither the limits nor the estimate of the delay moved.

**Fix.** That deadline now grows by three times the usual delay of the shards. A lookup that finds its id is reported like a vote, since it is all the work
of its request. So the delay is learned even if the links slow down while only resends come.

**Test.** `OverloadTest.clientsThatAreShedForResendingAreAnsweredOverSlowLinksToo`, which fails without the fix. The checker has no measured time.

**Cost.** Over slow links, one slow `TXN` of a shed client holds up the replies behind it for longer.

**Review.** An independent review ran the script again, and saw both cases of the test fail with the old, fixed deadline. It found nothing by reading, and tried no other load.
