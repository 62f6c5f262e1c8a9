# B383: a stopping node said that it had too many clients

**Found by** an independent test. A connection that was accepted just as a stop began got `-ERR max number of clients reached`, with 60 clients.

**Cause.** The stop set the limit of clients to 0.

**Fix.** Such a connection is closed without a reply, as one that comes a moment later is. `INFO` keeps the real limit during a stop.

**Cost.** Such a client gets no reason for the close. Speed and formats are unchanged.

**Test.** `OrderlyCloseTest.oneThatIsAcceptedAsTheStopBeginsIsClosedWithoutAWord`.
