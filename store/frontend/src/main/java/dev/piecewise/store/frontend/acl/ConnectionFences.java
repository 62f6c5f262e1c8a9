package dev.piecewise.store.frontend.acl;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The fences that have been read for one connection's changes of users. A change needs a fence from
 * before its client may have given up on it. If its turn comes later than that, as at the end of a
 * long pipeline, it takes one that was read in time for a change ahead of it.
 */
public final class ConnectionFences {
  /** Chooses for one change. Any thread may call it. */
  @FunctionalInterface
  public interface Choice {
    /** Takes the fence that has just been read. Empty if the change must be refused. */
    Optional<Long> given(long latest);
  }

  /** How long a client waits for a reply before it may give up. */
  private static final long ANSWER_MILLIS = 2_000;

  /** By a time at which each had been read. */
  private final TreeMap<Long, Long> fences = new TreeMap<>();

  /** Changes come here in the order of their arrival. */
  public synchronized Optional<Long> choose(long arrivedMillis, long nowMillis, long latest) {
    fences.put(nowMillis, latest);
    fences.headMap(arrivedMillis).clear();
    return Optional.ofNullable(fences.floorEntry(arrivedMillis + ANSWER_MILLIS))
        .map(Map.Entry::getValue);
  }
}
