package dev.piecewise.store.backup;

/** A shard has stopped logging changes for a backup, which therefore cannot be finished. */
public final class SubscriptionLost extends RuntimeException {
  private static final long serialVersionUID = 1;

  SubscriptionLost(int shard, String why) {
    super("shard " + shard + " " + why);
  }
}
