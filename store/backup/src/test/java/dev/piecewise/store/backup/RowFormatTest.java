package dev.piecewise.store.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RowFormatTest {
  @Test
  void anIdKeepsItsReceipt() throws IOException {
    var plain = new RecordedOutcome(Bytes.of("print"), 7, RecordedOutcome.COMMITTED);
    List<OpResult> receipt =
        Stream.of(Bytes.of("70"), null, Bytes.EMPTY)
            .<OpResult>map(value -> new OpResult.Value(Optional.ofNullable(value)))
            .toList();
    List<Backup.Content> written =
        List.of(new Backup.Outcome(plain.withReceipt(receipt)), new Backup.Outcome(plain));
    var bytes = new ByteArrayOutputStream();
    for (Backup.Content outcome : written) {
      RowFormat.write(new DataOutputStream(bytes), Bytes.of("id"), outcome);
    }

    var in = new DataInputStream(new ByteArrayInputStream(bytes.toByteArray()));
    var read = new ArrayList<Backup.Content>();
    while (in.available() > 0) {
      RowFormat.read(in, Backup.Section.IDS, (_, outcome) -> read.add(outcome));
    }
    assertThat(read).isEqualTo(written);
  }
}
