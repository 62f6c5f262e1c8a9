# B322: a TLS 1.3 `close_notify` was ignored

**Found by** an independent test. A client sent its commands and a `close_notify`, but no FIN. The node answered them, and never closed.

**The cause.** `ClientSocket` knew only TCP's end of input. In TLS 1.3 a `close_notify` closes one direction, so Netty leaves the connection open.

**The fix.** It ends the input as a FIN does: the replies are sent, and then the node closes.

**Test.** `TlsCloseTest`.
