package dev.piecewise.store.frontend.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.EntryId;
import dev.piecewise.store.contracts.ops.EntryRange;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.OpFailure;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.ops.StreamEntry;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A stream is erased and begun again between two requests of a job (B782). */
class StreamJobsTest {
  private static final Bytes KEY = Bytes.of("s");

  private VersionedValue cell = VersionedValue.ABSENT;

  @Test
  void aTrimSparesALaterStream() {
    var trim = new StreamJobs.Trim(new Call.TrimStream(KEY, new EntryId(5, 0)));
    beginAgain();
    trim.take(firstPage());
    beginAgain();

    assertThat(trim.take(run(((Command.Run) trim.request()).ops())))
        .containsExactly(new RespReply.Count(0));
    assertThat(cell.stream().first()).isZero();
  }

  @Test
  void aReadDoesNotGoOnInALaterStream() {
    var read =
        new StreamJobs.Read(KEY, EntryRange.of(EntryId.LEAST, EntryId.GREATEST, 9, false), 0);
    beginAgain();
    read.take(firstPage());
    beginAgain();

    List<RespReply> replies = read.take(firstPage());
    assertThat(replies).hasSize(1);
    assertThat(((RespReply.Array) replies.getFirst()).items()).hasSize(1);
  }

  private void beginAgain() {
    var add = new Op.AddEntry(KEY, KEY, KEY, KEY);
    run(List.of(new Op.Erase(KEY)));
    run(List.of(add, add));
  }

  private CommandResult firstPage() {
    var entry = new StreamEntry(new EntryId(1, 0), KEY, KEY, Optional.empty());
    return new CommandResult.Committed(
        List.of(new OpResult.Entries(cell.stream().created(), 0, 2, List.of(entry), true)));
  }

  private CommandResult run(List<Op> ops) {
    var results = new ArrayList<OpResult>();
    for (Op op : ops) {
      if (!(OpEvaluator.apply(op, cell) instanceof OpEvaluator.Held held)) {
        return new CommandResult.Declined(results.size(), OpFailure.CONDITION);
      }
      cell = held.after();
      results.add(held.result());
    }
    return new CommandResult.Committed(results);
  }
}
