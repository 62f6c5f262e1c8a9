# B323: the Java client could not reach a host with an underscore

**Found by** an independent test: `pay_1:7550` gave `cannot connect`, and `pay-1:7550` worked.

**The cause.** To `java.net.URI` such a name is no host. Lettuce then takes all of `pay_1:7550` for the host, with port 6379.

**The fix.** The client splits such a host from its port, as it does those that `NODES` lists. TLS to such a name was not tried.

**Test.** `AddressTest`.
