# Separate machines

Each question is written here before machines are borrowed to answer it.

## 1. Can one core lead the hottest shard?

At 40,000 transfers a second on 4 billion accounts at Zipf 0.99, the hottest of 256 shards casts about 3,550 votes a second, and holds 15.6 million keys.
One machine cannot answer this: on loopback a packet costs the receiver nothing, and the compiler and the collector have other cores.
If the answer is no, the full size needs another design or larger machines for the hot shards.

The smallest cluster that answers it has 17 machines:

- 4 shards × 3 on 12 one-core machines, with 62.5 million accounts, so 15.6 million on each. The other three shards stand for the other 255.
- 4 one-core coordinators, and a machine of 4 cores for the load.
- `bench --traffic hottest-share` sends only the requests that touch the hottest shard. `--via` sends them through the 4 coordinators, or else through all 16 nodes.
