package dev.piecewise.store.contracts.placement;

import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;

/**
 * Changes where shards are, while they serve. Every node has a desk, which takes requests from
 * clients on that node.
 *
 * <p>A request may be dropped, as it is while the directory is down or its shard is busy with
 * another change. So a client asks again, at any desk, until it is answered. However often it is
 * asked, an id has one {@link ChangeOutcome}, and its change is made at most once. Answers may be
 * repeated.
 */
public final class Placement {
  public static final Interface<Ask> DESK = Interface.of("placement desk", Ask.class);
  public static final Interface<Answer> CLIENT = Interface.of("placement client", Answer.class);

  /**
   * Is told each newer topology that its node learns of. Every such topology was once the truth.
   */
  public static final Interface<Topology> WATCHER = Interface.of("chart watcher", Topology.class);

  private Placement() {}

  /**
   * Asks for a change.
   *
   * @param id never used for another change. Only the latest thousand or so are remembered
   */
  public record Ask(long id, TopologyChange change, Ref<Answer> client) {}

  public record Answer(long id, ChangeOutcome outcome) {}
}
