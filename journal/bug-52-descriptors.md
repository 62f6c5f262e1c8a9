# B52: idle clients took the descriptors that the disk needs

**How it showed.** Under a `ulimit -n` of 4,096, 4,200 idle connections stopped a node with "Too many open files".

**Cause.** The limit was 10,000 clients, whatever the process might open.

**Fix.** The limit is lowered to fit, and the log says so. The reserve is 4,096 descriptors, or three quarters of them if that is less. The table alone keeps up to
1,200 files open.

**Test.** `DescriptorsTest` reads the limit in a process that may open 1,024 files.

**Cost.** A node needs a `ulimit -n` of 14,096 for 10,000 clients. With 4,096 it takes 1,024.

**Review.** The script passes, but the peer port was a second route: it kept 1,024 strangers whatever the limit. Under a `ulimit -n` of 1,024, idle connections to both ports stopped a node three times in five seconds.
Strangers now get at most an eighth of the descriptors, and the same node wrote 300 MiB with 476 open. `CrowdTest` fails without that.

A second review found two more routes, and closed both. Each was shown under a `ulimit -n` of 1,024.

- A node that awaits its founding, as one on an empty disk does, answers inquiries without a `Crowd`, and kept every stranger. They took all its descriptors, and it never began to serve.
  It now keeps as many as a `Crowd` does, and served under the same flood with at most 324 open. `HandshakeTest.aNodeThatAwaitsItsFoundingKeepsOnlySoManyStrangers` fails without that.
- One thread accepts clients, but each is admitted or refused on its own thread, and nothing bounded those in between. A flood on the client port reached "Too many open files", though the disk
  did not happen to need one just then. The listener now rests while 64 are waiting (`AcceptPacing`), and the same flood left 471 open. `AcceptPacingTest` fails if it does not rest.
  The cost is that one thread that is held up soon holds up all new connections.
