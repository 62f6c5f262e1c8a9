# What a connection decides, and how it is checked

## MSETNX inside MULTI

Every operation of the store sees one key, so that a transaction splits cleanly among shards. `MSETNX` writes one key only if
others are absent, and inside `MULTI` its failure must not stop the rest.

| Option | Cost |
|---|---|
| An operation across keys | A second round between shards, in the commit protocol, for one rare command |
| Read first, then commit on versions | Always two rounds, and any write to those keys forces another |
| **Guess, and make the guess a condition** | One round if it writes, and one more for each wrong guess |

Guessing needs the store to name the *first* false operation, across shards. In `MSETNX a x b y; INCR a` with `b` present, the
wrong guess makes the `INCR` fail too, and reporting that would abort a transaction that Redis commits.

## A WATCH that failed

`-TRYAGAIN` means no effect, so a pipelined `EXEC` after a refused `WATCH` could lawfully run with no protection. Asynchronous
clients seldom look at that reply. So `EXEC` is refused too, until that key's `WATCH` has succeeded.

## HELLO and CLIENT

They change how later replies are written, and inside `MULTI` must wait for `EXEC`. They pass through the machine as deferred
replies and are carried out as they are written. That gives the right order, and keeps the session out of the checked state.

## Memory

The socket stops reading at 16,384 unanswered requests or 8 MiB. That does not bound replies, since 16,384 `GET`s can ask for
16 GiB, so the machine asks the socket for room after each MiB. Clients together are held to a quarter of the heap by closing
the one that holds most: making them wait would deadlock on half-read requests. Not counted are the arrays of a connection's
queues, which keep their largest size, a few hundred KiB.

## A model that the checker can afford

The machine was busy, so times are rough. All are on 4 threads. The last two rows of deep refinement also have fewer faults in a run
than the second.

| The model | Exhaustive check of WATCH | Deep refinement |
|---|---|---|
| Refusing and doubting are hidden steps | 17,000 states in 20 s, unfinished | not run |
| They are chosen as the reply is sent | 780,000 states in 10.5 s | 3,222 steps in 263 s |
| Calls cut off by a crash keep their order | | unfinished after 70 s |
| One reply in a message, not a list | 910,000 states in 7.9 s | 36,000 steps in 30 s |

I blamed the writes in doubt for the third row, and was mostly wrong. A list of n replies, each of which may be a failure, gives
a model state 3^n visible steps, and the checker works out all of them. So the protocol changed to suit the model: a message for
each reply, which the socket gathers into one write. The model got shorter too.

Deep refinement is still shallow: about 600 runs, with up to 11,000 model states explaining one. The exhaustive checks carry the
weight, and 20,000 deep runs use a monitor only.

The model leaves out the size limits, `UNTIL`, forgetting, and `SCAN`, `DBSIZE` and `FLUSHALL`, which the connection passes on
unchanged. It shares the parser and the wording of replies with the code; the comparison with Redis covers those.
