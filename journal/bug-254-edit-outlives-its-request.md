# B254: a shed `TXN.STATUS` broke `SCAN`, and leaked a receipt

**Found by** an independent test. A restricted user sent a load again, and was shed. A whole `SCAN` on that connection then gave 8 of 500 keys, and `TXN.STATUS` showed another user's receipt.

**Cause.** `ClientAccess` kept its own queue of edits to replies. The socket shed a request after its edit had been queued. Only the first edit was ever compared with the request being answered, so no later one was applied.

**Fix.** `screen` returns all that it has decided as a `ScreenedRequest`, and queues nothing. That lives in the request's entry of `RequestBacklog`, whose two queues are now one. The backlog asserts that nothing is left when its last entry goes.

**Cost.** One small object for each request.

**Test.** `RandomPipelinesTest` sends 500 seeded pipelines through a real socket and connection. They mix logins, changes of users, `MULTI`, shedding, deadlines and a client that stops reading, and are cut at random bytes. Each reply is compared with what a client would get that sent one request at a time.
