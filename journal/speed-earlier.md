# An earlier comparison with the first version

[speed.md](speed.md) has the present figures. These are from 8839743.

**The floor of 40,000 transfers a second is missed by about seven times.** The ledger now holds 5,800 a second within the limits, where the [first version](first-version.md) just
missed them, and 9,700 just outside. That is a small gain for the work in [one-core.md](one-core.md) and [resends.md](resends.md). It is larger with uniform keys, where the old
version falls seconds behind at 20,000 and the new one does not.

## Figures

`first-version` against 8839743, alternately, three runs each. One AMD EPYC virtual machine with 32 cores and nothing else running; 256 shards × 3 in 12 processes; a million
accounts; default settings. Each version used its own load generator. Every audit passed. **These are runs of 10 to 15 s**, not ten minutes on 100 million keys.

```
./piecewise up --dir D --nodes 12 --shards 256
./piecewise bench --dir D --rate 6000 --warm-up 35s --time 15s
./piecewise bench --dir D --rate 10000 --warm-up 4s --time 12s --reuse
./piecewise bench --dir D --rate 20000 --zipf 0 --warm-up 4s --time 10s --reuse
```

| Offered | Version | p50 ms | p99 | p99 of the worst hot account | CPU µs a commit | Within the limits |
|---|---|---|---|---|---|---|
| 6,000, Zipf 0.99 | First | 2,753 / 4.2 / 4.1 | 14,770 / 56 / 54 | ∞ / 70 / 69 | 3,806 / 3,151 / 3,170 | 0 of 3 |
| | Now | 4.9 / 4.0 / 4.0 | 27 / 36 / 32 | 34 / 48 / 42 | 2,986 / 3,149 / 3,103 | 3 of 3 |
| 10,000, Zipf 0.99 | First | 2,781 / 5.6 / 7.3 | 12,206 / 65 / 94 | 14,451 / 82 / 112 | 2,844 / 2,088 / 2,161 | 0 of 3 |
| | Now | 7.7 / 6.5 / 5.9 | 54 / 73 / 48 | 70 / 108 / 62 | 2,012 / 2,024 / 2,002 | 0 of 3 |
| 20,000, uniform | First | 109 / 991 / 907 | 5,042 / 6,373 / 5,083 | | 1,468 / 1,418 / 1,368 | 0 of 3 |
| | Now | 15 / 13 / 13 | 67 / 136 / 221 | | 1,108 / 1,119 / 1,114 | 0 of 3 |

The host was short of CPU during the old version's first run, so that one says little.

**A loss at 12,000 is not ruled out.** The first version once held that for 15 s, with a p99 of 60 to 199 ms, after two minutes of load. On the way here, before the gate, all six runs at 12,000
fell seconds behind, after 35 to 40 s of warming up. The final code was not run at that rate.

## What limits it

From single exploratory runs on such machines.

1. **A sync takes 3 to 8 ms**, from a lane's request to its answer, with twelve logs on one virtual disk that has one queue. (That host was short of CPU too. One writer alone takes 0.3 ms.)
   It is the largest part of a round, and I measured it last, having assumed that CPU was the limit.
2. **Hot keys turn a round into four to nine** ([resends.md](resends.md)). So at Zipf 0.99 waits pass 100 ms while the event loops are half idle. Every run that offered 14,000 or
   16,000 fell behind, and all but one were still behind at their end. With uniform keys, one run held 24,000 with a p99 of 69 ms.
3. **Past 100 ms clients resend**, and resend 5 ms after each refusal. That reached 400,000 refusals a second ([overload.md](overload.md)).
4. **CPU comes next.** The nodes use 17 to 22 cores at any of these rates, because threads that are not full take small turns. Three nodes with 16 shards, confined to four cores, peaked at 7,800 to 13,700 a second, for 420 to 540 µs a commit
   (200,000 accounts; [overload.md](overload.md)). So the code is cheap enough once its batches are full, and spreading a load thinly over threads, sockets and logs is what costs.

One event loop a node fell behind at 20,000 uniform transfers a second in every run; two did not, so three processors now get two. Pacing of 0, 0.4 and 1 ms could not be told apart, since all three
runs fell behind. It is kept on the first version's measurement of its CPU alone, and should be decided again once syncs are quicker.
