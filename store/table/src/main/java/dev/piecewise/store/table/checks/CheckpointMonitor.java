package dev.piecewise.store.table.checks;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.table.Table;
import java.util.TreeMap;

/**
 * What each table has told its log that it holds durably. The log's model cannot see a disk, so it
 * would never notice a false claim, whereas a real log would forget commands on the strength of it.
 */
public final class CheckpointMonitor implements Monitor {
  private record Claim(Ref<?> table, long position) {}

  private final TreeMap<Integer, Claim> claims = new TreeMap<>();

  public static boolean areTrue(View view) {
    return view.all(CheckpointMonitor.class).stream()
        .flatMap(table -> table.claims.values().stream())
        .allMatch(
            claim -> claim.position() <= TableStates.position(view.durableDisk(claim.table())));
  }

  @Override
  public void observe(Event event) {
    switch (event) {
      case Event.Sent(var log, Log.Open open, var _) -> claim(log, open.applied());
      case Event.Sent(var log, Log.Checkpointed checkpointed, var _) ->
          claim(log, checkpointed.position());
      case Event.Crashed(int node, var _) -> claims.remove(node);
      default -> {}
    }
  }

  private void claim(Ref<?> log, long position) {
    claims.put(log.node(), new Claim(log.as(Table.REPLICA), position));
  }
}
