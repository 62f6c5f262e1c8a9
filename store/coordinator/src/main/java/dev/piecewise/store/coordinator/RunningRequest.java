package dev.piecewise.store.coordinator;

import dev.piecewise.store.contracts.shard.TransactionAge;

/** An open request. It is either in a round, or parked with nothing of it in flight. */
final class RunningRequest {
  static final int NO_SLOT = -1;
  static final int NO_EPOCH = -1;

  final OpenRequest open;
  final CommandHandler commandHandler;

  /** The same for every attempt, so that a job which keeps losing conflicts comes to win them. */
  TransactionAge transactionAge;
  TransactionAge firstAge;

  /** The most that it may still wait for {@link SnapshotEpochs}, whatever the clock does. */
  int epochTicksLeft = NO_EPOCH;

  /** Null unless it stands for these requests, which then get its answer. */
  WriteCombiner.Group group;

  /** Null while parked. */
  ShardRound shardRound;

  /** Since the errand last learned something. */
  int ticks;

  /** Since the round began or was withdrawn. */
  int roundTicks;

  /** Whether the round is withdrawn, and the shards have been told. */
  boolean withdrawn;

  /** Whether a shard may have gone on from disks alone since the round began. */
  boolean spansRecovery;

  int conflicts;

  /** After the eager retries: how many ticks the last pause was, and at which tick it ends. */
  int backOffTicks;

  int retryAtTick;

  /** Whether it writes and has been forwarded, so that a copy may take effect at any time. */
  boolean mayRunElsewhere;

  /** Whether its client has had an answer. It may go on all the same, to free its keys soon. */
  boolean answered;

  /**
   * Whether a shard has answered its {@link ShardRound#stampCheck}. It makes only one, however
   * slow.
   */
  boolean stampChecked;

  /** Whether its last round was a {@link QuorumCheck} that all shards passed, however slowly. */
  boolean quorumChecked;

  /** What the votes of its round have read so far. */
  long resultBytes;

  /** While parked: a slot whose route must be open first, or none if it waits for a tick. */
  int awaitedSlot = NO_SLOT;

  RunningRequest(OpenRequest open, CommandHandler commandHandler, TransactionAge transactionAge) {
    this.open = open;
    this.commandHandler = commandHandler;
    this.transactionAge = transactionAge;
  }
}
