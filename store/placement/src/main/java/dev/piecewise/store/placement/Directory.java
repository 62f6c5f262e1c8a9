package dev.piecewise.store.placement;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.log.Origin;
import dev.piecewise.store.contracts.placement.Chart;
import dev.piecewise.store.contracts.placement.Group;
import dev.piecewise.store.contracts.placement.Member;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.table.Table;
import java.util.List;

/**
 * One replica of the directory. While its table leads it runs a {@link Reign}; otherwise it is
 * silent, and hosts find the leader by asking every replica. It has no disk of its own.
 */
public final class Directory implements Machine<Object> {
  /** What a directory serves, the main interface first. */
  public static final List<Interface<?>> INTERFACES =
      List.of(Post.DIRECTORY, Resharding.DIRECTOR, Table.CLIENT);

  /** The types that it puts in its table. A host stores some of them too. */
  public static final List<Class<?>> STORED =
      List.of(Member.class, Group.class, Receipt.class, Eras.class);

  private final Chart founding;
  private final PlacementSettings settings;

  /** Null while following, and until the table has been read. */
  private Reign reign;

  private List<Origin> origins = List.of();

  /** An empty table stands for the chart that the cluster was founded with. */
  public Directory(Chart founding, PlacementSettings settings) {
    this.founding = founding;
    this.settings = settings;
  }

  /** Whether it leads, as far as it knows, and is ready for requests. */
  public boolean isServing() {
    return reign != null;
  }

  @Override
  public void receive(Object message, Context context) {
    switch (message) {
      case Table.Reply reply -> hearTable(reply, context);
      case Post.Resumed resumed -> origins = resumed.origins();
      case Post.ToDirectory _, Resharding.Report _ when reign == null -> {}
      case Post.Report report -> {
        reign.hear(report, context);
        reign.beginEraIfDue(origins, context);
      }
      case Post.Forward(Placement.Ask ask) -> reign.take(ask, context);
      case Post.Echo echo -> reign.hear(echo);
      case Post.StrayTables strays -> reign.hear(strays);
      case Post.Recalled recalled -> reign.recall(recalled, context);
      case Resharding.Report report -> reign.hear(report, context);
      default -> throw new UnexpectedInput("the directory does not take " + message);
    }
  }

  @Override
  public void remind(Object reminder, Context context) {
    reign.remind((Reign.Reminder) reminder, context);
  }

  private void hearTable(Table.Reply reply, Context context) {
    switch (reply) {
      case Table.Lead(long number) -> {
        endReign(context);
        context.send(
            context.self(Table.REPLICA),
            new Table.Scan(number, 0, Bytes.EMPTY, Table.END, Integer.MAX_VALUE));
      }
      case Table.Rows rows -> {
        reign = new Reign(new Register(rows.reign(), founding, rows.rows(), settings), settings);
        reign.begin(context);
      }
      case Table.Written _ -> reign.written(context);
      case Table.Confirmed confirmed -> reign.confirmed(confirmed.number(), context);
      case Table.MembersChanged changed -> reign.moved(changed.epoch(), context);
      case Table.Torn _, Table.Begins _ -> {}
      case Table.Follow _ -> endReign(context);
      case Table.Closing() -> {
        context.send(context.self(Table.REPLICA), new Table.Closed());
        context.stop();
      }
    }
  }

  private void endReign(Context context) {
    reign = null;
    List.of(Reign.Reminder.values()).forEach(context::cancel);
  }
}
