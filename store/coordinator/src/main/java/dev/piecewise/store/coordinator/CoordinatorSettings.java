package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Require;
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

  /** How long the most impatient clients are taken to wait before they send a copy. */
  private static final int RESEND_TICKS = 10;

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
   *     leader. Sockets stop reading at half of it
   * @param waitingWeight requests that would make the queues heavier are answered {@code TryAgain}
   * @param window how many transactions may always await their first vote, and how many reads
   * @param shardWindow the most that may await the vote of one shard, from all nodes together
   * @param timelyTicks a window grows while votes take no longer than this
   * @param resultBytes the most that unfinished rounds may have read between them
   */
  public record Admission(
      int admittedWeight,
      int waitingWeight,
      int window,
      int shardWindow,
      int timelyTicks,
      long resultBytes,
      Shedding shedding) {
    static final Admission PRODUCTION = Admission.forClientsThatWait(RESEND_TICKS);

    /** All that must happen before a client sends a copy shares that client's time. */
    private static Admission forClientsThatWait(int ticks) {
      // An outcome takes about twice a first vote, since it needs all shards and earlier replies.
      int timelyTicks = ticks / 3;
      int waitTicks = ticks / 5;
      // A queue that has drained by the time that its first copies come is no overload.
      int backlogTicks = ticks + waitTicks;
      var shedding = new Shedding(4, backlogTicks, waitTicks, ticks, 10 * ticks, 5);
      Require.that(
          waitTicks + timelyTicks < shedding.giveWayTicks() && shedding.giveWayTicks() < ticks,
          "a timely request never gives way, and a late one does before its client resends");
      Require.that(
          shedding.heldUpTicks() < shedding.calmTicks(), "a client is remembered while held up");
      return new Admission(8_192, 65_536, 16, 1_536, timelyTicks, 64 << 20, shedding);
    }

    /** So many may be under way, and as many may wait. Nobody is shed. */
    public static Admission of(int weight) {
      return new Admission(
          weight,
          weight,
          weight,
          PRODUCTION.shardWindow,
          1,
          PRODUCTION.resultBytes,
          Shedding.NEVER);
    }
  }

  /**
   * When a client joins the {@link ShedClients}, and what follows.
   *
   * @param copies how many of its transactions must have turned out to be copies
   * @param backlogTicks for how long a queue in which it waits must have failed to drain
   * @param waitTicks how long one of those may wait for admission
   * @param answerTicks after how long a read or a transaction with an id is answered, though it has
   *     not ended. Three times the shards' usual delay is added
   * @param calmTicks how long after its last copy or refusal all that is forgotten
   * @param lookUpsPerCopy how many transactions look their ids up first after any client's copy. An
   *     attempt at a copy costs about as much as so many look-ups
   */
  public record Shedding(
      int copies,
      int backlogTicks,
      int waitTicks,
      int answerTicks,
      int calmTicks,
      int lookUpsPerCopy) {
    public static final Shedding NEVER = new Shedding(1, 1, 1, 1, 0, 0);

    /**
     * After how long a request is answered, though it has not ended, if its shard is late and later
     * answers wait for it. It gets longer where all shards are slow.
     */
    int giveWayTicks() {
      return answerTicks * 7 / 10;
    }

    /**
     * For how long its client must have been held up before that. An election and its backlog take
     * less.
     */
    int heldUpTicks() {
      return 4 * answerTicks;
    }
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
        RESEND_TICKS,
        150,
        150,
        45,
        1000,
        Duration.ofHours(1));
  }

  /** The latest first vote that may be put down to slow syncs. */
  int slowSyncTicks() {
    return patienceTicks / 10;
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
