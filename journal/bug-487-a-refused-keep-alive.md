# B487: a refused keep-alive made Redisson pay twice

**Found by** an independent test, and 305d4910 has it too. Default Redisson sent small atomic batches through a node that had no fault. The two other nodes were paused for 9 s. Half a minute later, with the cluster healthy, ten payments ran twice, and their callers were told of success.

**Cause.** A node that reaches no leader answers `PING` with `-REFUSED`, for the sake of probes. Redisson sends a `PING` on each connection every 30 s, and looks at the reply only when the next is due. After an error it closes the connection, whatever is under way by then, and sends that again.

**Fix.** Redisson spares the connection for the errors that it takes for passing ones. So a connection that is [taken for Redisson](../docs/clients.md#pipelines) gets `-TRYAGAIN`, with the same reason.

**Not chosen.** `PONG` would also do. But a probe that keeps one connection and sends only `PING`s looks just like Redisson, and would no longer see an outage. `-TRYAGAIN` for everyone would change what probes were promised.

**Other errors to a keep-alive.** After `-NOAUTH`, nothing that is under way can have run. `-NOPERM` needs an operator to take `PING` from a user, with which Redisson cannot connect at all. A node without a lease, or that was paused, answers `PONG`. The other libraries of the manual send no keep-alive by default.

**Cost.** Such a probe is told `-TRYAGAIN` in place of `-REFUSED`.

**Test.** `DefaultSettingsTest.anOutageOfTheOtherNodesMakesRedissonCloseNoConnection`. Without the fix, all 25 connections were closed.
