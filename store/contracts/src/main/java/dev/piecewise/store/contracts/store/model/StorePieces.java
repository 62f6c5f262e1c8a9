package dev.piecewise.store.contracts.store.model;

import dev.piecewise.checker.Piece;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.Store;
import java.util.List;
import java.util.Map;

/** The store's model, driver and promises, as pieces for checks. */
public final class StorePieces {
  private StorePieces() {}

  /** See {@link StoreModel}. */
  public static Piece model(
      List<Ref<Store.Request>> coordinators, Map<Bytes, VersionedValue> opening, boolean forgets) {
    return Piece.model("store model").share(() -> new StoreModel(opening, forgets), coordinators);
  }

  /** An {@link AnyStoreClient} beside each coordinator, with the commands at the same index. */
  public static Piece anyClients(
      List<Ref<Store.Request>> coordinators,
      List<List<Command>> commands,
      int window,
      boolean insist) {
    return anyClients(coordinators, commands, RandomCommandSource.NONE, window, insist);
  }

  /** The same, and each also makes up commands. */
  public static Piece anyClients(
      List<Ref<Store.Request>> coordinators,
      List<List<Command>> commands,
      RandomCommandSource randomCommandSource,
      int window,
      boolean insist) {
    List<Long> none = List.of(Store.Request.NO_DEADLINE);
    return anyClients(coordinators, commands, randomCommandSource, none, window, insist);
  }

  /** The same, and each request has any of these deadlines. */
  public static Piece anyClients(
      List<Ref<Store.Request>> coordinators,
      List<List<Command>> commands,
      RandomCommandSource randomCommandSource,
      List<Long> deadlines,
      int window,
      boolean insist) {
    return Piece.model("any store client")
        .bind(
            self -> {
              int index = coordinators.indexOf(self.as(Store.COORDINATOR));
              return new AnyStoreClient(commands.get(index), window, insist)
                  .improvising(randomCommandSource)
                  .withDeadlines(deadlines);
            },
            Store.CLIENT)
        .start(
            coordinators.stream()
                .map(coordinator -> coordinator.as(Store.CLIENT))
                .toArray(Ref<?>[]::new));
  }

  /** Holds a store to what it promises of ids. */
  public static Piece promising(Piece store, boolean forgets) {
    return store.watchedBy("an id has one outcome", () -> new StableOutcomeMonitor(forgets));
  }
}
