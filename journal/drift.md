# Whose fault is a failed check?

A check that fails against a model used to blame the code that ran beside it. With 60 teams, that sends one team after another's
mistake. The cure is to put the real neighbour back. The danger is the reverse mistake: real code has many hidden steps, a search
may fail to find the right ones, and a real bug is then put down to a model. So the number that matters is how often a *real*
planted bug ends up blaming a model. All times here are from a very busy machine, on 4 threads.

## Steering a closed system, one layer at a time

We could have run the real piece alone, fed it the model's inputs and demanded the model's outputs. That was not built. A real log
tells its followers who leads whether or not the trace does, on links that keep their order, so an exact match would seldom exist.

Instead the whole check is run again with one model replaced. The trace's other steps are cues, the real piece moves at random
between them, and messages that it adds are delivered if they are in the way. Only possible steps are taken, so a violation is real
however far the run strayed. The run that is found is shortened and becomes the script for the next model: the table's model
gives way to real tables on a log model, and only then that to real logs. Each search crosses one layer.

A model's size comes from the check that uses it, not from the one that discharges it, so teams say how to build their piece from
a model (`Counterpart`). That code can rot. Its test failed on the day it was written: real participants had gained an interface
that their model lacked. It can also lie: an emptied disk would have lost a real table's opening rows, and "confirmed" anything.

## What it took

The first version blamed the log's model for **5 of 7** traces of three real table bugs, and for all three traces of a too-strict
table model. We had guessed that elections would be hard to steer. They were not. The trouble is that **a shortened trace is an
extreme one**. It lets node 1 lead first because that saves a step, where the real log always prefers node 0. It uses two
replicas, where real leadership hardly moves. Three things were added, and are tried in this order:

1. Messages that the real piece sends *before* they are due are kept as places to go on from. On its own this fixed none of the
   three too-strict traces.
2. An ordinary search on the real piece, for half as long as steering took. With the holding back of inputs, it fixed two of them.
3. Other failing runs: with few mishaps, under other seeds, and from the piece's other checks (94d8f8d).

Then planted bugs were found as `check --time` finds them, and each first violation was diagnosed. They were bugs from `bugs/`, and
conditions picked at random and made constant or negated, in the table, participant, coordinator and connection. Many were not
found in the 6 to 9 s that they got, so **these lean towards shallow bugs**.

| Round | Diagnosed | Confirmed | Followed | Undecided | Blamed on a model |
|---|---|---|---|---|---|
| 1 | 29 | 19 | 7 | 1 | 2 |
| 2, with a stronger search, and splits | 17 | 12 | 1 | 2 | 2 |
| 3, fresh mutants, after the fixes below | 18 | 11 | 5 | 2 | 0 |

Of the 42 confirmations, 2 needed the ordinary search, 1 needed another run, and 5 left a model standing in further down. They took
1 to 14 s. The followed and undecided were all hangs. The four wrong answers:

- Two were hangs, whose traces were full of needless mishaps because shortening them is costly. A step that cannot be followed in
  such a trace now blames nobody new. The price is that a model which causes a hang by an impossible *message* is not blamed.
- One invariant looked at what a model had been asked, which its portrait does not show.
- One was our bug: a predicate that could not be tested on real code was taken to hold.

Loosened models of the table, log, shard and store got one run each under `--time 45s`, and each was blamed. Only for the store's
did the diagnosis *move* the blame: in the others an assertion had named the model already. The log's was diagnosed as too loose.
The table's trace had 348 steps, and time ran out; on a short trace the blame moves, and a test shows that. The shard's run showed a
bug, since fixed: a run in which the model broke its own assertion was "followed", and was taken to clear it.

## What cannot be known

- **A model further down is never blamed.** If real tables do it on the log's model, and real logs cannot be steered there, that is
  far likelier to be weak steering. A loose log model answers to the table's checks.
- **Too strict or wrong code** look the same in any run. Only history can tell: see [remembered-verdicts.md](remembered-verdicts.md).
- **Hangs** are seldom confirmed. The store's predicates for "finished" look inside models, and real logs have too many calm
  continuations to list.

## The shortest visible trace

A search by depth counts hidden steps, so its first failure need not be the shortest that a neighbour could see. A second search
takes hidden steps for free. It settles the exhaustive checks that we tried (4 steps for a table model without false starts). With
the bounds of a deep check, hidden steps alone fill its 400,000 states or its 3 s, and it gives a range instead.

## Slack

Marking the model's steps that explain real runs would say little, as "announce a lost reign" can explain any `Lead`. So
the report compares only what is visible. In 25 s it found two orders of messages that only the log's model shows, and one message that
only the shard's did. For the store's model it also listed 21 pairs of replies that look merely rare.
