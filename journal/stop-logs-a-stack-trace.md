# An orderly stop logged a stack trace

**Found by** an independent test: `RejectedExecutionException: IoEventLoop is shutting down`, four times in four stops.

**Cause.** `Network` left its listener for the event loop to close. A loop that is shutting down still accepts, but cannot register. Peers dial just then, since their links have broken. Nothing was lost.

**Fix.** The listener is closed first.

**Test.** `PeerConnectionTest.theLoopIsNotShutDownWhileItStillListens`.
