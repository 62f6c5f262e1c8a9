# B84. A stranger passed a handshake on to a node that restarted

An independent review found it in [the fix for B5](bug-05-open-doors.md).

**How it showed.** While a node was down, a stranger listened at its peer port, accepted a dial from another node, and gave the port up again. When the node was back, he connected to it and passed
the four frames of the handshake between the two. Both ends then took him for a peer. He needed no secret, no privilege and no access to other people's traffic, only a process on the node's machine.
By reading, the same worked at the old address of a node that had moved. At a stopped node's *client* address he needed even less: a verb sent the operator's token, which never changes, to whoever answered.

**Cause.** A proof was tied to the two challenges and the listener's id, but not to the connection. A verb asked for no proof at all.

**Fix.** Each proof also signs the address and port of both ends of its connection (`Endpoints`). A relay needs two connections that are open at once: the listener's challenge comes on one, must be signed on the other,
and the proof must go back on the first. A network never has two between the same ends, so the listener hangs up at the dialler's proof, and neither side has said anything else by then. That holds for inquiries too.

- The addresses are those of the open socket, as bytes. So a wildcard, a host's name, an IPv4-mapped address and the scope of an IPv6 address make no difference.
- `SO_REUSEPORT` shares a port, but not a connection. Nodes do not set it.
- The side and the listener's id are still signed, against reflection and against a node that has taken over another's address.

A verb now sends `PIECEWISE PROVE` with a challenge, and its token only after the node has answered with a proof for that connection. The challenge is signed too, so a node still signs nothing for a stranger.
`AUTH operator TOKEN` is as it was.

**Tests.** `HandshakeTest` has a real relay between two nodes, and a new forgery, a proof from another connection, for diallers, listeners and inquiries. All three cases fail when the ends are not signed.
It also lets nodes meet at a wildcard, a name and a mapped address. `SecretTest.upDrawsASecretThatGuardsItsCluster` puts a relay before a node's client port, and fails if the verb logs in without a proof.
`FrontDoorTest` asks a full node for one. Other tests and the fuzz targets only follow the new signatures. The script that showed the bug found no way in at eight restarts.

**Cost.** The peer format is now 4. No proxy or address translation may stand between peers, or between a verb that changes the cluster and a node's client address. A node listens at the very addresses that
others dial, so few such networks could have worked, and no test or script has one. Data clients and `status` may still use them. A verb's connection takes one more round trip. Messages cost what they did.

**What it assumes.** That addresses are unique among those who share a secret. Two clusters on separate networks with the same addresses must not have the same secret. Whoever can read or alter traffic is not stopped, as before.

**Rejected.** Signing every frame costs a hash of all traffic, and a relay could still read. Refusing a listener that is younger than the dial does not cover a node that has moved.

**Review.** An independent review read both proofs for replay, reflection and relays in sequence, and found no way in. The script still finds none. Real nodes met, and took a `split`, at `localhost`, host names,
`0.0.0.0`, `[::]`, `[::1]`, a link-local and a mapped address. A node that was full took three. The fixed interface holds: `AUTH operator TOKEN` alone still makes an operator.
Loopback addresses are not unique, so by reading, someone with a process on two machines could pass on a verb's proof if the description has loopback or wildcard addresses, and both machines' clusters have one secret.
That is a case of the assumption above.
