# B56: a pipeline that was written before it was read hung for ever

**How it showed.** 600,000 `GET`s, sent as redis-py sends a pipeline, stopped after 9.6 of 21.6 MB with no error.

**Cause.** The connection waits at 32 MiB of unread replies. Its backlog then fills, and the socket stopped reading, while the client waited for its write to end.

**Fix.** Once a client has taken no reply for a second, its socket reads on into `Unparsed`, up to half of the clients' memory. A client that is past
that and has read nothing for 30 s is closed. A client that reads, however far its writes run ahead, is held back as before.

**Tests.** `FrontDoorTest.aPipelineThatIsWrittenWholeBeforeAnyOfItIsReadIsAnswered` and `ClientSocketTest.aClientThatOnlySendsIsReadForAWhileAndThenClosed`.

**Cost.** Such a pipeline pauses for a second or two. A client that stops reading and keeps sending takes more of the clients' memory than it did, and so is closed sooner.
