package dev.piecewise.store.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.backup.BackupProtocol.Call;
import dev.piecewise.store.backup.BackupProtocol.Phase;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.backup.ChangeBatch;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.shard.ScanCursors;
import dev.piecewise.store.contracts.shard.SlotRange;
import java.util.List;
import org.junit.jupiter.api.Test;

/** B491. The only shard's first batch depends on a shard that the backup does not know. */
class BackupProtocolTest implements BackupSink {
  private static final int UNKNOWN_SHARD = 7;
  private static final ChangeBatch DEPENDENT =
      new ChangeBatch(
          1,
          1,
          List.of(LogDependency.startOf(UNKNOWN_SHARD).after(1)),
          List.of(),
          0,
          0,
          0,
          0,
          false,
          0,
          0,
          0);

  private final BackupProtocol protocol = new BackupProtocol(List.of(), 10, 0, 100, 1_000);

  @Test
  void aShardThatRecoveryHasDroppedIsNotWaitedFor() {
    for (int round = 0; round < 20; round++) {
      protocol.callsAfter(0).forEach(call -> answer(call, SlotRange.ALL));
    }

    assertThat(protocol.phase()).isEqualTo(Phase.DONE);
  }

  @Test
  void aChildThatOnlyALaterReplyRevealsIsWaitedFor() {
    while (protocol.phase() != Phase.CUTTING) {
      protocol.callsAfter(0).forEach(call -> answer(call, SlotRange.ALL));
    }
    // These were sent before the dependency was seen, so their replies may be from before the
    // split.
    protocol.callsAfter(0).forEach(call -> answer(call, SlotRange.ALL));

    for (int round = 0; round < 20; round++) {
      protocol.callsAfter(0).stream()
          .filter(call -> call.slot() == 0)
          .forEach(call -> answer(call, new SlotRange(0, 99)));
    }

    assertThat(protocol.firstSlots()).containsExactly(0, 100);
    assertThat(protocol.phase()).isEqualTo(Phase.CUTTING);
  }

  private void answer(Call call, SlotRange slots) {
    Backup.Answer answer =
        switch (call.query()) {
          case Backup.Subscribe _ -> new Backup.Subscribed(0);
          case Backup.ReadChanges read ->
              new Backup.Changes(
                  read.after(), 0, read.after() == 0 ? List.of(DEPENDENT) : List.of(), true);
          case Backup.ReadPage _ -> new Backup.Page(ScanCursors.END, 1, List.of(), 0, List.of());
          case Backup.AwaitDecisions _ -> new Backup.Decided(1);
          default -> throw new AssertionError(call);
        };
    protocol.accept(
        new Backup.Reply(call.number(), slots, LogDependency.startOf(0).after(1), answer), this);
  }

  @Override
  public void page(Backup.Section section, int firstSlot, Backup.Page page) {}

  @Override
  public void entries(int firstSlot, Backup.Entries entries) {}

  @Override
  public void change(RowChange change) {}
}
