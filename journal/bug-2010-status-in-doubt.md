# B2010: a starting node answers `TXN.STATUS` with `-INDOUBT`

**Found by** an independent test, for libraries only. Once every refused `TXN` got `-INDOUBT`, the check of the promises saw it for all clients: 761 times in one run. The word should be `-TRYAGAIN`, since a question changes nothing.

**Cause.** A node that has yet to learn the users refuses a request as it parses it, and puts the refusal in the request's place. The socket chose the word later, and could no longer see which command it had been.

**Fix.** `ClientAccess` chooses the word, and the socket leaves such a refusal alone.

**Test.** `ClientAccessTest.anOpenClusterClosesAlsoToThoseWhoAreConnected` has the choice. The script `testing/promises/P26-status-at-a-starting-node.py` has the whole way.
