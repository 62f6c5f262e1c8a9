package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.shard.Shard;

/** Times one probe after another. A probe passes the threads and links of a vote, but no disk. */
final class Sounding {
  private static final int GAP_MILLIS = 10;
  private static final int LOST_MILLIS = 1_000;
  private static final int NO_SHARD = -1;

  private int awaitedShard = NO_SHARD;
  private long sentMillis;
  private int smoothedMillis;

  int millis() {
    return smoothedMillis;
  }

  void beginIfDue(Route route, long nowMillis, Context context) {
    if (Math.abs(nowMillis - sentMillis) >= (awaitedShard == NO_SHARD ? GAP_MILLIS : LOST_MILLIS)) {
      awaitedShard = route.shard();
      sentMillis = nowMillis;
      route.send(new Shard.Probe(context.self(Shard.CLIENT)), context);
    }
  }

  void heardOf(int shard, Context context) {
    if (shard == awaitedShard) {
      awaitedShard = NO_SHARD;
      int millis = Math.clamp(context.clockMillis() - sentMillis, 0, LOST_MILLIS);
      smoothedMillis = (3 * smoothedMillis + millis + 2) / 4;
    }
  }
}
