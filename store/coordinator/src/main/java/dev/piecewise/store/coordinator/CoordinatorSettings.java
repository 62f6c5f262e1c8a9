package dev.piecewise.store.coordinator;

import java.time.Duration;

/**
 * A coordinator's limits and pace. Waits are counted in ticks of one timer, which runs only while
 * there is work, so a transaction sets no timer of its own.
 *
 * @param eagerRetries how many conflicts are retried at once; later ones wait for a tick
 * @param quietTicks silence after which a shard's replicas are asked who leads
 * @param resendTicks silence after which a request is sent again; it doubles each time
 * @param downTicks a search for a leader after which new work for the shard is refused
 * @param patienceTicks the wait after which a request is withdrawn
 * @param withdrawTicks the further wait after which it is answered {@code InDoubt}
 * @param pageKeys the most keys to ask of a shard at once
 * @param retention how long shards keep ids, which is how far off a deadline may be
 * @param readPasses how often a {@link SnapshotRead} may read its keys before it locks them
 */
public record CoordinatorSettings(
    Duration tick,
    Admission admission,
    int eagerRetries,
    int quietTicks,
    int resendTicks,
    int downTicks,
    int patienceTicks,
    int withdrawTicks,
    int pageKeys,
    Duration retention,
    int readPasses) {
  private static final int READ_PASSES = 6;

  public CoordinatorSettings(
      Duration tick,
      Admission admission,
      int eagerRetries,
      int quietTicks,
      int resendTicks,
      int downTicks,
      int patienceTicks,
      int withdrawTicks,
      int pageKeys,
      Duration retention) {
    this(
        tick,
        admission,
        eagerRetries,
        quietTicks,
        resendTicks,
        downTicks,
        patienceTicks,
        withdrawTicks,
        pageKeys,
        retention,
        READ_PASSES);
  }

  /**
   * How much work is admitted. Memory is counted by {@link OpenRequest#weight}.
   *
   * @param admittedWeight the most that may be under way, and the most that may wait for a shard's
   *     leader
   * @param leastRequests the limit for the whole cluster never falls below this
   * @param firstForAShard a shard's limit at first; 0 if shards have none, and no limit moves
   * @param waitingWeight requests that would make the queues heavier are answered {@code TryAgain}
   * @param resultBytes the most that unfinished rounds may have read between them
   * @param slackMillis how much later than twice their best votes may come. A hot key's wait is
   *     several votes long, and holds up every later reply on its connection, so this has to be
   *     small
   */
  public record Admission(
      int admittedWeight,
      int leastRequests,
      int firstForAShard,
      int waitingWeight,
      long resultBytes,
      int slackMillis,
      Shedding shedding) {
    static final Admission PRODUCTION =
        new Admission(8_192, 16, 4, 65_536, 64 << 20, 6, new Shedding(30, 15, 2, 4, 20, 32));

    /** A fixed limit, and no queue. */
    public static Admission fixed(int weight) {
      return new Admission(weight, weight, 0, 0, PRODUCTION.resultBytes, 0, Shedding.NEVER);
    }

    boolean adapts() {
      return firstForAShard > 0;
    }
  }

  /**
   * When an {@link AdmissionQueue} sheds load.
   *
   * @param longTicks a wait from which on the queue must not grow
   * @param longTicksWithResends the same while clients are resending, which makes any wait costly
   * @param waitTicks how long a request may wait for admission while its client is shed
   * @param answerTicks after how long a read or a transaction with an id is then answered, though
   *     it has not ended. Three times the shards' usual delay is added
   * @param calmTicks for how long nothing must be refused before a client is no longer shed
   * @param few a client with at most so many requests waiting is not shed, unless more clients than
   *     that wait
   */
  public record Shedding(
      int longTicks,
      int longTicksWithResends,
      int waitTicks,
      int answerTicks,
      int calmTicks,
      int few) {
    public static final Shedding NEVER = new Shedding(1, 1, 1, 1, 0, 0);
  }

  /**
   * Patient enough that a client does not notice a change of leader. It answers within 2 s, since
   * stock clients send a write again after 3 s.
   */
  public static CoordinatorSettings production() {
    return new CoordinatorSettings(
        Duration.ofMillis(10),
        Admission.PRODUCTION,
        4,
        3,
        10,
        150,
        150,
        45,
        1000,
        Duration.ofHours(1));
  }

  long millisOf(int ticks) {
    return ticks * tick.toMillis();
  }

  public CoordinatorSettings withRetention(Duration time) {
    return with(time, readPasses);
  }

  public CoordinatorSettings withReadPasses(int passes) {
    return with(retention, passes);
  }

  private CoordinatorSettings with(Duration time, int passes) {
    return new CoordinatorSettings(
        tick,
        admission,
        eagerRetries,
        quietTicks,
        resendTicks,
        downTicks,
        patienceTicks,
        withdrawTicks,
        pageKeys,
        time,
        passes);
  }
}
