package dev.piecewise.store.frontend.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.EntryId;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.ops.StreamEntry;
import dev.piecewise.store.contracts.ops.StreamHead;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** XTRIM takes effect at one moment, though the stream grows before each request (B2096). */
class TrimTest {
  private static final Bytes KEY = Bytes.of("s");

  private final List<EntryId> ids = new ArrayList<>();
  private VersionedValue cell = VersionedValue.ABSENT.holding(new StreamHead(1, 0, 0, 0));

  @ParameterizedTest
  @CsvSource({
    "1, 0, 10, 2", "15, 0, 10, 4", "20, 3, 10, 4", "20, 4, 10, 2",
    "999, 0, 10, 2", "10, 1, 0, 2", "10, 3, 0, 4", "10, 9, 0, 2"
  })
  void itDeletesJustTheEntriesBelowItsId(long millis, long number, long step, int mostRequests) {
    var minId = new EntryId(millis, number);
    var trim = new StreamJobs.Trim(new Call.TrimStream(KEY, minId));
    List<RespReply> replies = List.of();
    for (int requests = 0; replies.isEmpty(); requests++) {
      assertThat(requests).isLessThan(mostRequests);
      add(10 + requests * step);
      add(10 + requests * step);
      replies = trim.take(run(((Command.Run) trim.request()).ops()));
    }

    long below = ids.stream().filter(id -> id.isBelow(minId)).count();
    assertThat(cell.stream().first()).isEqualTo(below);
    assertThat(replies).containsExactly(new RespReply.Count(below));
  }

  private void add(long millis) {
    ids.add(new EntryId(millis, ids.size()));
    cell = cell.holding(new StreamHead(1, cell.stream().first(), ids.size(), millis));
  }

  private CommandResult run(List<Op> ops) {
    if (ops.getFirst() instanceof Op.ReadEntries read) {
      List<StreamEntry> page =
          ids.reversed().stream()
              .filter(id -> id.isBelow(read.range().to()))
              .limit(1)
              .map(id -> new StreamEntry(id, KEY, KEY, Optional.empty()))
              .toList();
      return new CommandResult.Committed(
          List.of(new OpResult.Entries(1, 0, ids.size(), page, false)));
    }
    return switch (OpEvaluator.run(ops, _ -> cell)) {
      case OpEvaluator.FailedAt failed -> new CommandResult.Declined(failed.index(), failed.why());
      case OpEvaluator.AllHeld held -> {
        cell = held.writes().getOrDefault(KEY, cell);
        yield new CommandResult.Committed(held.results());
      }
    };
  }
}
