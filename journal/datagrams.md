# Datagrams between peers

## The problem

On a small virtual machine an acknowledgement costs as much as a message, and on 192 machines a third of a leader's packets were bare acknowledgements. Would datagrams save enough to pay for a second transport?

## What the machines assume of a link

`Context.send` lets remote messages be lost, repeated and reordered, and every check of the store runs so. Incarnations and terms travel in the messages. Three things lie below the machines, and a datagram must keep each:

| On a connection | For a datagram |
|---|---|
| The lease is asked just before each write | The same, and again before a frame is sent a second time |
| No frame counts unless its sender is admitted, and a review closes the connection | It belongs to one connection, counts only while that is open, and meets any due review first |
| What is sent after new credentials arrives after them | It has the number of its sender's hellos, and is dropped unless the receiver has taken just so many |

Each direction has its own key, derived from the handshake's challenges. A datagram has an HMAC, and a number with a window of 64 against replays.

## Loss within 20 ms, or fewer packets

Packets for one `Prepare`, vote and `Decide` on a sparse link:

| Transport | Packets | A lost frame is sent again after |
|---|---|---|
| TCP, before | 5, measured | 200 ms or more |
| TCP with [delayed acknowledgements](sparse-links.md) | 4, measured | The same |
| Datagrams that are acknowledged within 20 ms | 4, or 5 if the vote takes longer. Not built | 20 ms, and also at every stall of the receiver |
| Datagrams whose acknowledgements only ride on other datagrams | 3, measured | The next answer, or 0.45 s after the next frame |

So the goal of 20 ms was given up. The last design was built. After a loss its link returns to TCP, for 0.2 s and up to a minute if losses go on, which also covers a network that blocks UDP.
A link also uses TCP for 2 s after a frame that does not fit one packet of its path, since a log's appends should not overtake each other. It is used only from 32 nodes on, so one dense machine pays nothing.

## Results

In the simulator, 768 `crowded` nodes with 256 connections collapsed at 40,000 a second, to 32,500 at 155 / 1,182 ms. With no acknowledgements at all they held it, at 27 / 72. That is an upper bound, since large frames stay on TCP.

Four real nodes were made to count as a large cluster. They passed an audit with nine faults of links and processes, and five tests of leases, generations and broken links. Only 11,000 of that audit's packets were datagrams, so it is a weak test.

On [192 one-core machines](full-size.md#datagrams-and-longer-rounds-in-turns), in turns with TCP, a version for frames of up to 1,180 bytes took 23% of a leader's packets away. Leaders were as busy as before, coordinators were 8 points less so, and the waits did not differ beyond their noise.

## The decision

TCP stays, since that gain does not pay for a second transport. They are in the history, as "runtime: small frames of a large cluster go as datagrams". Their parser has no fuzz target yet.
