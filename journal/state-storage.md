# Storing and visiting states fast

The targets: a million states a second on one core, five times that on eight, 40 bytes a state with traces, and faster than SPIN.
`examples/benchmark/against-spin` measures them all.

## The design

Each machine state, message and monitor state gets a small number, and each handler's results are remembered, so a global state is
a few varints. They lie end to end in 4 KiB blocks, under an open hash table of 8-byte entries. States are compared whole: a 64-bit
fingerprint would be smaller, but "exhausted" should not come with a probability.

A parent pointer would cost 5 bytes a state. Instead a block lists the blocks that its states came from, and a trace is found by
expanding those few again.

## How it got there

TwoPhase with 9 managers, 10,340,352 states. "Quiet" is a 32-core AMD EPYC virtual machine running nothing else, three alternating
runs; the same commit varied there from 12.6 to 20.2 s between hosts, so only figures in one row's pair compare well.

| Change | One thread | Where |
|---|---|---|
| First version | 37.8 s | busy machine, one run |
| Prefetch whose loads are kept | 32.0 s | busy machine, one run |
| Dense networks as bits (`dc8cbaa`) | 20.5, 22.1, 24.4 s; 30 bytes a state | quiet |
| Commuting steps in one order only (`472b4df`) | 13.7, 15.0, 15.0 s | quiet, alternating with the row above |
| Skip sleeping machines outright, probe once, a cheaper goal (`37757d5`) | 6.8, 7.1, 7.2 s, against 12.6, 13.0, 15.0 s | quiet |

Wrong guesses:

- The first prefetch read entries with `getOpaque` and dropped them. The compiler dropped the loads too, and 31% of the time was
  cache misses. They are now stored.
- We counted 23 bytes a state and measured 42 at 8 managers. The decision is one message *for each manager*, so 16 were in flight,
  not 7. Hence the bits.
- We expected encoding to dominate, and nearly built states that patch their own bytes. It was 5%. The profile was flat, so the
  only large gain was to make fewer successors: there are now about 2.2 a state, where the specification generates 12.
- A smaller young generation, no tiered compilation, and touching the heap beforehand each made no difference beyond the noise.

One row is not all the checker's gain: the example's "must reach" became a mark instead of a predicate on every state, which
was 10% of the profile.

The commuting reduction helps most where steps are unobserved and messages unbounded, as here. It is off under `onlyWhile`, and
saves little in refinement checks, where most steps are visible. Real protocols are far slower than this benchmark for another
reason: their machines have many states, so remembered handlers are often missed.

## Where it stands

At `673f98b`, on the quiet machine, three runs of `against-spin`. Rates are millions of states a second.

| | Managers | Threads | Rates | Against one thread | Bytes a state |
|---|---|---|---|---|---|
| Piecewise | 9 | 1 | 1.31, 1.47, 1.50 | | 28 |
| Piecewise | 9 | 8 | 3.99, 6.05, 6.38 | 3.0, 4.1, 4.2 | 31 |
| Piecewise | 10 | 1 | 1.14, 1.31, 1.33 | | 37 |
| Piecewise | 10 | 8 | 7.65, 8.01, 5.51 | 6.7, 6.1, 4.1 | 32 |
| SPIN 6.5.2 | 9 | 1 | 0.68, 0.74, 0.63 | | 53 |

Eight threads give five times one only on the larger search, and there in two runs of three. With 9 managers they finish in under
three seconds, of which about one is the JVM warming up. On a noisier host an earlier commit managed only 0.95 million on one thread
in its worst run. The bytes are the table and the blocks; they leave out the numbered machine states, and four more for each
state of the two newest levels.

"One thread" is not strictly one core. The first two quiet rows above pinned the whole JVM to as many cores as the search had threads;
later runs pin nothing, so the compiler and the collector may use other cores. The final code was not measured pinned.
