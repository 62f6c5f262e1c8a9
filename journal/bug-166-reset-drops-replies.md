# B166. A protocol error could cost the replies before it

**How it showed.** A client sent 60 commands, a bad line, and 300 KB more, and read a second later. The commands had run, but it got a reset in place of their replies. An independent test of the clients' side found it.

**Cause.** The node closed the socket as soon as the kernel had taken the replies. A socket that is closed with unread input is reset, and what it has yet to send is dropped.

**Fix.** After the last reply the node shuts down only its own side. It reads and discards the input until the client closes, or for 5 s at most.

**Test.** `FrontDoorTest.inputAfterNoiseDoesNotCostTheRepliesBeforeIt`.

**Cost.** A client that does not close after `QUIT` or a protocol error keeps its place among the node's clients for 5 s. One that is still sending after that is reset as before.

**Review.** An independent test tried 72 mixes of bad lines, `QUIT`, further input, late readers and half-closes. Every reply arrived.
