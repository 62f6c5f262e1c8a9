# What a step is, and where we leave the paper

ModP's theorems are about machines with inboxes, where only sends are visible and each kind of event has one sender. A
replicated store fits none of that. These decisions were argued before any code, and then tested: generated systems compare
the checker with a naive enumerator, and generated plans with their wholes ([checking-the-checker.md](checking-the-checker.md)).
No alternative below was built unless it says so.

## Outputs belong to instances

The paper lets only one module send an event, so that each label has one owner in the induction. Then a real shard cannot be
composed with a model of its sibling, as both send votes. Here every *machine* belongs to one piece, and a step belongs to its
machine. The induction goes over steps: the first step that some piece's model cannot match was taken in a run that the other
pieces' models could produce, so that piece's own check contains it.

A label names its sender only on a local link. The first draft always did. But then a model of one machine can never stand for
a front machine with hidden workers, and a model of a shard has to guess which replica answers, which triples its branching and
changes nothing that a receiver can see. On a local link the sender matters, since it picks the queue.

## The network is outside the model

Deliveries are visible, and a model takes an input at once. With the paper's hidden inboxes, the set of model states that
explain a run holds every way of having dequeued the inputs so far. The price: the piece's messages to itself are visible twice.

## Links are local or remote

If everything could be lost and reordered, a table would need a reliable-delivery protocol to talk to the log beside it. A link
within a node is first-in first-out *for each sender and address*, and no more. One inbox for each receiver would be simpler and
give fewer states, but threads cannot promise it: between two sends of one handler, another thread may react to the first.

We also thought of draining local messages before anything else, which would shrink the search greatly. It is unsound with
stand-ins: a real handler that sends twice is matched by two model steps, and draining would put the neighbour's reaction
between them in one world and never in the other.

## A model's step is never spread over two real steps

Atomic handlers hide orderings. If a model says "send a, then b" in one step, a neighbour checked against it never acts in
between; so the real piece must not let it either. The acceptor therefore matches each real step with a run of *whole* model
steps. The other way round is allowed. In practice good models answer in spontaneous steps of one send each.

## Hiding is by interface

The paper hides single events. If one local queue carried both hidden and visible events, the stand-in would keep their order
and the acceptor, whose visible messages leave it, would not: the model would mean two things. So private messages get an
interface of their own, and one machine may serve several. It also makes permissions plain Java: a private interface is a
package-private constant. What a piece receives is read from its sealed types. What it sends is tested as it runs, since types
cannot tell.

## Crashes

A crash is an input that everything on the node shares. A model of a replicated service is one object with several addresses
that is told of crashes, because its whole point is state that outlives them. An older disk could be "any earlier state", but
then every history is a different state. A hidden step that takes *the* copy gives the same disks and lets histories merge. Each
machine rolls back on its own, since nobody copies a folder atomically; that is harsher than the usual model, on purpose.

## Progress is "a way out", not fairness

With timers that fire at any time, Raft has fair runs that never elect anyone, so a search for fair cycles reports every correct
consensus protocol. A step limit reports every slow one. We ask instead that from each state *some* calm continuation finishes,
and report a state only after listing all of them. Resending makes that list endless, so three equal messages count as "any
number"; this adds behaviour, so an alarm is still real. What it cannot decide, such as a livelock with a rising counter, is
inconclusive. That is the known weakness: such a bug is shown with its trace, but is not called a violation.
