package dev.piecewise.store.frontend.connection.checks;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Suite;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.contracts.store.model.StorePieces;
import dev.piecewise.store.frontend.connection.ConnectionSettings;
import dev.piecewise.store.frontend.connection.model.AnySocket;
import dev.piecewise.store.frontend.connection.model.AnySocket.Habits;
import dev.piecewise.store.frontend.connection.model.BackpressureMonitor;
import dev.piecewise.store.frontend.connection.model.ConnectionPieces;
import dev.piecewise.store.frontend.connection.model.PauseMonitor;
import java.util.List;
import java.util.Map;

/**
 * Two real connections on the store's model. The first client tries one feature at a time, and the
 * second reads and writes the same keys behind its back. Deep searches mix everything.
 */
public final class ConnectionChecks implements Suite {
  private static final List<Ref<Store.Request>> COORDINATORS =
      List.of(Store.COORDINATOR.at(0), Store.COORDINATOR.at(1));
  private static final Map<Bytes, VersionedValue> KEYS =
      Map.of(
          Bytes.of("a"),
          VersionedValue.ABSENT,
          Bytes.of("b"),
          VersionedValue.ABSENT,
          Bytes.of("{a}b"),
          VersionedValue.ABSENT);

  /** Batches of three operations, three overlapping calls, and room for about four replies. */
  public static final ConnectionSettings TINY =
      new ConnectionSettings(3, 64, 2, 1, 3, 2, 64, 1, 1_500, 2_250);

  private static final Faults FAULTS =
      Faults.lossy().crashing(Crash.INTACT_DISK, Crash.EMPTY_DISK, Crash.OLDER_DISK);
  private static final Bounds SMALL = Bounds.standard().mishaps(1).timers(1);
  private static final Bounds LARGE = Bounds.standard().mishaps(4).crashes(3);

  private static final List<Habits> PIPELINES =
      List.of(
          Habits.of(3, 3, "SET a x", "INCR a", "INCR b", "GET b", "PING"),
          Habits.of(1, 1, "MGET a b", "SET a 1", "MSET a 1 b x"));

  /** The same with both keys in one slot, so that their commands share batches. */
  private static final List<Habits> PIPELINES_IN_ONE_SLOT =
      List.of(
          Habits.of(3, 3, "SET a x", "INCR a", "INCR {a}b", "GET {a}b", "PING"),
          Habits.of(1, 1, "MGET a {a}b", "SET a 1", "MSET a 1 {a}b x"));

  private static final String[] CONTROL_WORDS = {
    "MULTI", "EXEC", "DISCARD", "WATCH a", "UNWATCH", "INCR a", "INCRBY a x", "NO"
  };

  private static final List<Habits> WATCHES =
      List.of(
          Habits.of(3, 3, "WATCH a", "WATCH a b", "SET a 1", "MULTI; INCR b; GET a; EXEC"),
          Habits.of(1, 2, "SET a 1; DEL a", "SET b x", "DEL a"));

  private static final List<Habits> GUESSES =
      List.of(
          Habits.of(
              1,
              1,
              "MULTI; MSETNX a x b y; INCR a; EXEC",
              "MULTI; MSETNX b 1; GETDEL b; MSETNX a 2 b 2; EXEC",
              "WATCH a; MULTI; MSETNX b 1; EXEC",
              "MSETNX a 1 b 1"),
          Habits.of(3, 1, "SET b 5", "DEL b", "SET a 5"));

  private static final List<Habits> RENAMES =
      List.of(
          Habits.of(
              1,
              1,
              "RENAME a b; MGET a b",
              "RENAMENX a b; MGET a b",
              "MULTI; INCR a; RENAME a b; RENAMENX b a; GET a; EXEC",
              "MULTI; MSETNX a 1 {a}b 1; RENAME a b; GET b; EXEC"),
          Habits.of(2, 1, "INCR a", "SET b 5", "SET {a}b 5", "DEL a"));

  private static final List<Habits> TRANSACTIONS =
      List.of(
          Habits.of(3, 3, "TXN t ADD a 1", "TXN u ADDMIN a -1 0", "TXN.STATUS t", "GET a"),
          Habits.of(1, 1, "TXN t ADD a 1", "TXN t ADD b 1"));

  private static final List<Habits> OVERLAPS =
      List.of(
          Habits.of(
              1,
              1,
              "GET a; GET b; GET a",
              "GET a; GET a; MGET a b",
              "TXN t ADD a 1; GET a; GET b",
              "GET b; TXN t ADD a 1; GET a",
              "GET a; TXN t ADD a 1; GET a",
              "MGET a b; GET b; MGET a b",
              "GET a; SET a 7; GET a",
              "SET a 7; TXN t ADD a 1; SET a 9; GET a"),
          Habits.of(1, 1, "INCR a", "MSET a 5 b 5"));

  /** A plain write beside calls on another key, whose order only a second client can see. */
  private static final List<Habits> BARRIERS =
      List.of(
          Habits.of(
              1,
              1,
              "SET a 7; GET b",
              "GET b; SET a 7",
              "SET a 7; TXN t ADD b 1",
              "TXN t ADD b 1; SET a 7",
              "GET b; WATCH a; GET a"),
          Habits.of(2, 1, "GET a", "GET b", "SET a 5", "SET b 5"));

  /** A reply of three values fills the room of {@link #TINY}, so other answers are dropped. */
  private static final List<Habits> LARGE_REPLIES =
      List.of(
          Habits.of(
              1,
              1,
              "MGET a a a; GET b; GET b",
              "MGET a b a; MGET a b a; GET a",
              "MGET a a a; GET b; SET b 7",
              "TXN.STATUS t; MGET a a a; GET b; TXN t ADD b 1; GET b",
              "TXN t ADD b 1; MGET a a a; MGET a a a"),
          Habits.of(1, 1, "INCR a", "MSET a 5 b 5"));

  private static final String[] SHARED_AND_DROPPED = {
    "shared an answer", "dropped an early answer", "dropped an answer for room"
  };

  private static final String[] EVERYTHING = {
    "SET a x; INCR a; GET b",
    "INCR b; INCR a",
    "SET a 1",
    "DEL a b",
    "MGET a b",
    "GETDEL b",
    "WATCH a",
    "WATCH b; GET b",
    "UNWATCH",
    "MULTI; PING",
    "EXEC",
    "DISCARD",
    "MULTI; INCR a; INCR b; EXEC",
    "MULTI; MSETNX a x b y; INCR a; EXEC",
    "MSETNX a 1 b 1",
    "TXN t ADD a 1; TXN u ADDMIN a -1 0",
    "TXN v IFABSENT b SET b 1; TXN.STATUS u",
    "INCRBY a x",
    "NO"
  };

  private static final List<Habits> MIXED =
      List.of(Habits.of(12, 3, EVERYTHING), Habits.of(12, 1, EVERYTHING));

  private static final List<Habits> BRIEF =
      List.of(Habits.of(2, 1, EVERYTHING), Habits.of(3, 1, "MGET a b", "SET a 1", "TXN t ADD a 1"));

  private static final List<Habits> AROUND_A_CRASH =
      List.of(
          Habits.of(
              1,
              1,
              "INCR a; INCR b",
              "MULTI; INCR a; INCR b; EXEC",
              "TXN t ADD a 1; TXN u ADD b 1"),
          Habits.of(2, 1, "MGET a b"));

  private static final List<Habits> ANY_CALL =
      List.of(
          Habits.of(
              3,
              4,
              "INCR a; INCR a",
              "SET a x",
              "TXN t ADD a 1",
              "DBSIZE",
              "WATCH a",
              "MULTI; MSETNX a 1; EXEC"),
          Habits.of(1, 1, "FLUSHALL", "SET a 1"));

  /** No two pipelines share a key, so that a request shows which one it is for. */
  private static final List<Habits> AROUND_A_PAUSE =
      List.of(
          Habits.of(2, 4, "INCR a; INCR a", "TXN t ADD b 1; GET b", "MULTI; INCR {a}b; EXEC")
              .pausing(),
          Habits.of(0, 0));

  @Override
  public List<Check> checks() {
    Search small = Search.exhaustive(SMALL);
    return List.of(
        pacing("connection.paced.any", ANY_CALL, small),
        pacing("connection.paced.large-replies", LARGE_REPLIES, small)
            .reachesMark(SHARED_AND_DROPPED),
        pacing("connection.paced.deep", MIXED, Search.deep(LARGE, 20_000, 300))
            .reaches("three crashes", view -> view.crashes() >= 3),
        Check.named("connection.pause")
            .of(
                onTheStoreModel()
                    .and(ConnectionPieces.anyClients(COORDINATORS, AROUND_A_PAUSE))
                    .watchedBy("input from before a pause is refused", () -> new PauseMonitor(0)))
            .faults(FAULTS)
            .reachesMark("reply REFUSED", "reply TRYAGAIN", "reply array", "reply COMMITTED")
            .search(Search.exhaustive(SMALL.mishaps(0).crashes(1))),
        refinement("pause", AROUND_A_PAUSE, small).reachesMark("reply REFUSED", "reply array"),
        refinement("pipelines", PIPELINES, small)
            .reachesMark(
                "went on after a decline",
                "went on with a part of a batch",
                "reply ERR",
                "reply INDOUBT"),
        refinement("pipelines.one-slot", PIPELINES_IN_ONE_SLOT, small)
            .reachesMark(
                "went on after a decline",
                "went on with a part of a batch",
                "reply ERR",
                "reply INDOUBT"),
        refinement("multi", List.of(Habits.of(7, 1, CONTROL_WORDS), Habits.of(0, 0)), small)
            .reachesMark("reply EXECABORT", "reply array", "reply touched"),
        refinement(
                "multi.pipelined", List.of(Habits.of(5, 2, CONTROL_WORDS), Habits.of(0, 0)), small)
            .reachesMark("reply EXECABORT", "reply array", "reply touched"),
        refinement("watch", WATCHES, small)
            .reachesMark("reply touched", "reply array", "reply REFUSED"),
        refinement("msetnx", GUESSES, small)
            .reachesMark("went on after a decline", "reply EXECABORT", "reply array"),
        refinement("rename", RENAMES, small)
            .reachesMark("went on after a decline", "reply EXECABORT", "reply ERR", "reply array"),
        refinement("txn", TRANSACTIONS, small)
            .reachesMark("reply COMMITTED", "reply DECLINED 0", "reply IDREUSED", "reply UNKNOWN"),
        refinement("overlap", OVERLAPS, small)
            .reachesMark("reply COMMITTED", "reply INDOUBT", "asked for room", "shared an answer"),
        refinement("barriers", BARRIERS, small).reachesMark("reply COMMITTED", "reply INDOUBT"),
        refinement("large-replies", LARGE_REPLIES, small).reachesMark(SHARED_AND_DROPPED),
        refinement("crash", AROUND_A_CRASH, Search.exhaustive(SMALL.mishaps(0).crashes(1)))
            .reaches("a crash", view -> view.crashes() == 1),
        refinement("deep.calm", MIXED, Search.deep(LARGE.crashes(0).mishaps(0), 1_000, 200))
            .drawingSettings()
            .reachesMark("reply touched", "went on after a decline", "reply DECLINED 0"),
        // Each write in doubt multiplies the model's states, so the two causes are tried apart.
        refinement("deep.refusals", MIXED, Search.deep(LARGE.crashes(0).mishaps(2), 128, 100))
            .reachesMark("reply touched", "went on after a decline", "reply INDOUBT"),
        refinement("deep.crashes", BRIEF, Search.deep(LARGE.mishaps(0), 100, 80))
            .reaches("three crashes", view -> view.crashes() >= 3),
        progress("connection.answers.any", ANY_CALL, small).reachesMark("went on after a decline"),
        progress("connection.answers.msetnx", GUESSES, small)
            .reachesMark("went on after a decline"),
        progress("connection.answers.large-replies", LARGE_REPLIES, small)
            .reachesMark(SHARED_AND_DROPPED),
        progress("connection.answers.deep", MIXED, Search.deep(LARGE, 5_000, 300))
            .drawingSettings()
            .reachesMark("went on after a decline")
            .reaches("three crashes", view -> view.crashes() >= 3));
  }

  private static Piece onTheStoreModel() {
    return ConnectionPieces.real(COORDINATORS, TINY)
        .and(StorePieces.model(COORDINATORS, KEYS, false));
  }

  private static Check pacing(String name, List<Habits> habits, Search search) {
    return Check.named(name)
        .of(
            onTheStoreModel()
                .and(ConnectionPieces.anyClients(COORDINATORS, habits))
                .watchedBy("the connection paces itself", () -> new BackpressureMonitor(0, TINY)))
        .faults(FAULTS)
        .reachesMark("asked for room", "reply REFUSED", "reply TRYAGAIN")
        .search(search);
  }

  private static Check refinement(String name, List<Habits> habits, Search search) {
    return Check.named("connection.refines." + name)
        .of(onTheStoreModel().hide(Store.COORDINATOR, Store.CLIENT))
        .refines(ConnectionPieces.model(COORDINATORS, KEYS))
        .within(ConnectionPieces.anyClients(COORDINATORS, habits))
        .faults(FAULTS)
        .search(search);
  }

  private static Check progress(String name, List<Habits> habits, Search search) {
    return Check.named(name)
        .of(onTheStoreModel().and(ConnectionPieces.anyClients(COORDINATORS, habits)))
        .faults(FAULTS)
        .reachesMark("asked for room")
        .patience(10_000)
        .finishes(
            "every call is answered",
            view -> view.all(AnySocket.class).stream().allMatch(AnySocket::isAnswered))
        .search(search);
  }
}
