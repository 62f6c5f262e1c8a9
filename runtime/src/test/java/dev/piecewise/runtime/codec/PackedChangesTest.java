package dev.piecewise.runtime.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PackedChangesTest {
  record Batch(List<Disk.Change> changes, int after) {}

  record Anything(Object value) {}

  private static final Codec CODEC = Codec.of(List.of(), List.of(Batch.class, Anything.class));
  private static final List<Disk.Change> CHANGES =
      List.of(
          new Disk.Put(Bytes.of("small"), 7L),
          new Disk.Delete(Bytes.EMPTY),
          new Disk.DeleteRange(Bytes.of("a"), Bytes.EMPTY),
          new Disk.Put(Bytes.of("large"), Bytes.wrap(new byte[100_000])),
          new Disk.DeleteRange(Bytes.EMPTY, Bytes.of("z")));

  private final PackedChanges packed = PackedChanges.of(CHANGES, CODEC.newEncoder());

  @Test
  void aPackedListEqualsThePlainOne() {
    assertThat(packed).isEqualTo(CHANGES).hasSameHashCodeAs(CHANGES);
    assertThat(CHANGES).isEqualTo(packed);
  }

  @Test
  void itStaysPackedOnItsWayThroughTheCodec() {
    var batch = (Batch) CODEC.decode(CODEC.encode(new Batch(packed, 5)));
    assertThat(batch.changes()).isInstanceOf(PackedChanges.class);
    assertThat(batch).isEqualTo(new Batch(CHANGES, 5));
  }

  @Test
  void whereNoChangesAreDeclaredItIsAnOrdinaryList() {
    assertThat(CODEC.decode(CODEC.encode(new Anything(packed)))).isEqualTo(new Anything(CHANGES));
  }

  @Test
  void lengthsThatDoNotAddUpAreRefused() {
    for (int[] lengths : new int[][] {{-1, 2}, {2, 0}, {0, ~2}, {1, Integer.MAX_VALUE}, {0, 0}}) {
      byte[] bytes = ByteBuffer.allocate(9).putInt(lengths[0]).putInt(lengths[1]).array();
      assertThatThrownBy(() -> PackedChanges.upgraded(bytes)).isInstanceOf(MalformedValue.class);
      byte[] marked = ByteBuffer.allocate(10).put((byte) 0xff).put(bytes).array();
      assertThatThrownBy(() -> PackedChanges.read(null, marked)).isInstanceOf(MalformedValue.class);
    }
    for (byte[] bytes : new byte[][] {{0, 0}, {1, 0, 0}, {0, 0, 1}, {0, -1, -2}, {-1, 0, 0}}) {
      assertThatThrownBy(() -> PackedChanges.read(null, bytes)).isInstanceOf(MalformedValue.class);
    }
  }

  @Test
  void aSmallChangeHasThreeBytesOfHeaderAndEveryLengthNearTheLimitsSurvives() {
    var deletion = List.of(new Disk.Delete(Bytes.of("key")));
    assertThat(PackedChanges.of(deletion, CODEC.newEncoder()).bytes()).hasSize(6);
    var changes = new ArrayList<Disk.Change>();
    for (int first = 253; first < 258; first++) {
      for (int second = Short.MAX_VALUE - 12; second < Short.MAX_VALUE + 3; second++) {
        Bytes key = Bytes.of("k".repeat(first));
        changes.add(new Disk.Put(key, Bytes.of("v".repeat(second))));
        changes.add(new Disk.DeleteRange(key, Bytes.of("z".repeat(second))));
      }
    }
    var batch = new Batch(PackedChanges.of(changes, CODEC.newEncoder()), 5);
    assertThat(CODEC.decode(CODEC.encode(batch))).isEqualTo(new Batch(changes, 5));
  }

  @Test
  void aListFromAnOldLogIsRead() {
    byte[] old = {0, 0, 0, 1, 0, 0, 0, 0, 'k', 0, 0, 0, 1, -1, -1, -1, -2, 'a', 'b'};
    assertThat(PackedChanges.read(null, PackedChanges.upgraded(old)))
        .containsExactly(
            new Disk.Delete(Bytes.of("k")), new Disk.DeleteRange(Bytes.of("a"), Bytes.of("b")));
  }
}
