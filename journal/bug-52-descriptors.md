# B52: idle clients took the descriptors that the disk needs

**How it showed.** Under a `ulimit -n` of 4,096, 4,200 idle connections stopped a node with "Too many open files".

**Cause.** The limit was 10,000 clients, whatever the process might open.

**Fix.** The limit is lowered to fit, and the log says so. The reserve is 4,096 descriptors, or three quarters of them if that is less. The table alone keeps up to
1,200 files open.

**Test.** `DescriptorsTest` reads the limit in a process that may open 1,024 files.

**Cost.** A node needs a `ulimit -n` of 14,096 for 10,000 clients. With 4,096 it takes 1,024.

**Review.** The script passes, but the peer port was a second route: it kept 1,024 strangers whatever the limit. Under a `ulimit -n` of 1,024, idle connections to both ports stopped a node three times in five seconds.
Strangers now get at most an eighth of the descriptors, and the same node wrote 300 MiB with 476 open. `CrowdTest` fails without that.
