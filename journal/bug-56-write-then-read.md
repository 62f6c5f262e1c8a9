# B56: a pipeline that was written before it was read hung for ever

**How it showed.** 600,000 `GET`s, sent as redis-py sends a pipeline, stopped after 9.6 of 21.6 MB with no error.

**Cause.** The connection waits at 32 MiB of unread replies. Its backlog then fills, and the socket stopped reading, while the client waited for its write to end.

**Fix.** Once a client has taken no reply for a second, its socket reads on into `Unparsed`, up to half of the clients' memory. A client that is past
that and has read nothing for 30 s is closed. A client that takes a reply each second, however far its writes run ahead, is held back as before.

**Tests.** `FrontDoorTest.aPipelineThatIsWrittenWholeBeforeAnyOfItIsReadIsAnswered` and `ClientSocketTest.aClientThatOnlySendsIsReadForAWhileAndThenClosed`.

**Cost.** Such a pipeline pauses for a second or two. A client that stops reading and keeps sending takes more of the clients' memory than it did, and so is closed sooner.

**Review.** An independent review reran the script, which passes, and ran six clients that each send 200 MiB without reading beside other load. The input that was kept stayed within the clients' memory.
By the code, a client takes a reply only when a whole write to it ends. So one that needs over a second for a large reply is read ahead too, and one that needs 30 s is closed if it is also 256 MiB ahead.
