package dev.piecewise.checker.conform;

/**
 * A model that keeps up with a recording. A {@link Searching} one needs no help, and suits a small
 * model with little traffic. A {@link Guided} one keeps up with a busy service.
 */
public sealed interface Follower permits Guided, Searching, Follower.Stranded {
  /** What is checked, such as "the log of shard 7". It differs from every other follower's. */
  String name();

  /**
   * Takes the next entry.
   *
   * @throws Unexplained if the model cannot do what the recording shows, or rejects an input
   * @throws Lost if it cannot tell
   */
  void follow(Entry entry);

  /**
   * Judges the entries that still wait, since no more will come.
   *
   * @throws Unexplained as {@link #follow} does
   * @throws Lost if some remain unjudged
   */
  default void finish() {}

  /** How many messages the model has taken, or been seen to send. */
  long explained();

  /** How many of the latest entries cannot be judged until more is known of what came next. */
  default int waiting() {
    return 0;
  }

  /** Stands in for a follower whose starting state cannot be had. */
  record Stranded(String name, String why) implements Follower {
    @Override
    public void follow(Entry entry) {
      throw new Lost(why);
    }

    @Override
    public long explained() {
      return 0;
    }
  }
}
