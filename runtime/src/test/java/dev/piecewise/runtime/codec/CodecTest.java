package dev.piecewise.runtime.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.UnknownFieldSet;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.Damage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CodecTest {
  sealed interface Message {}

  record Empty() implements Message {}

  record Numbers(long a, int b, short c, byte d, char e, boolean f, double g, float h, Integer i)
      implements Message {}

  record Nested(Message inner, Object any, Ref<Message> replyTo) implements Message {}

  record Containers(
      List<Bytes> list,
      Set<Integer> set,
      Map<String, List<Long>> map,
      SortedMap<Bytes, Colour> sorted,
      Optional<Boxed<Positive>> optional)
      implements Message {}

  enum Colour implements Message {
    RED,
    GREEN {}
  }

  record Boxed<T>(T content) {}

  record Positive(int number) {
    Positive {
      if (number <= 0) {
        throw new IllegalArgumentException();
      }
    }
  }

  record Pair(long first, String second) {}

  record Mutable(StringBuilder text) {}

  private static final Interface<Message> FACE = Interface.of("face", Message.class);
  private static final Codec CODEC =
      Codec.of(List.of(FACE), List.of(Disk.Change.class, Pair.class));

  private static final List<Object> SAMPLES =
      List.of(
          new Empty(),
          new Numbers(0, 0, (short) 0, (byte) 0, '\0', false, 0.0, 0f, null),
          new Numbers(Long.MIN_VALUE, -1, (short) -2, (byte) -3, 'é', true, -0.0, 1.5f, 0),
          new Nested(new Nested(Colour.GREEN, 7, null), 7L, FACE.at(3, "seven")),
          new Nested(null, Arrays.asList("a", null, Optional.empty(), Set.of(1)), FACE.at(0)),
          new Containers(
              List.of(Bytes.EMPTY, Bytes.ofLong(-1)),
              Set.of(1, 2, 3),
              Map.of("ü", List.of(1L, 2L), "", List.of()),
              new TreeMap<>(Map.of(Bytes.of("k"), Colour.RED)),
              Optional.of(new Boxed<>(new Positive(1)))),
          new Containers(List.of(), Set.of(), Map.of(), new TreeMap<>(), Optional.empty()),
          new Disk.Put(Bytes.of("key"), new Disk.DeleteRange(Bytes.EMPTY, Bytes.of("z"))),
          new Envelope(FACE.at(1), Map.of(Colour.RED, FACE.at(2))),
          "text",
          Bytes.of("bytes"));

  @Test
  void everyKindOfValueComesBackEqual() {
    for (Object sample : SAMPLES) {
      assertThat(CODEC.decode(CODEC.encode(sample))).isEqualTo(sample);
    }
  }

  @Test
  void namesThatLookLikeNumbersKeepTheirSpelling() {
    for (String name :
        List.of("0", "00", "007", "9999", "10000", "-1", "1a", "/", ":", "12é", "7".repeat(128))) {
      assertThat(CODEC.decode(CODEC.encode(FACE.at(1, name)))).isEqualTo(FACE.at(1, name));
    }
  }

  @Test
  void aBufferHoldsEachEnvelopeAfterItsLengthAndNothingOfOneThatFailed() {
    var envelope = new Envelope(FACE.at(1), "a".repeat(5_000));
    EnvelopeBuffer buffer = CODEC.newEnvelopeBuffer();
    buffer.add(envelope);
    assertThatThrownBy(() -> buffer.add(new Envelope(FACE.at(1), new Object())))
        .isInstanceOf(IllegalArgumentException.class);
    buffer.add(envelope);

    byte[] alone = CODEC.encode(envelope);
    var expected = ByteBuffer.allocate(2 * (Integer.BYTES + alone.length));
    expected.putInt(alone.length).put(alone).putInt(alone.length).put(alone);
    assertThat(ByteBuffer.wrap(buffer.array(), 0, buffer.length())).isEqualTo(expected.flip());
  }

  @Test
  @SuppressWarnings("NullOptional") // Nulls leave the fields out, as an older record would.
  void anAbsentContainerReadsAsEmpty() {
    assertThat(CODEC.decode(CODEC.encode(new Containers(null, null, null, null, null))))
        .isEqualTo(
            new Containers(List.of(), Set.of(), Map.of(), new TreeMap<>(), Optional.empty()));
  }

  @Test
  void numbersOfEveryLengthAreVarintsOfProtocolBuffers() throws IOException {
    for (int bit = 0; bit < Long.SIZE; bit++) {
      for (long number : new long[] {1L << bit, -1L << bit, (0x5deece66d1234567L >> bit) | 1}) {
        for (String after : List.of("", "far enough from the end")) {
          byte[] bytes = CODEC.encode(new Pair(number, after));
          assertThat(CODEC.decode(bytes)).isEqualTo(new Pair(number, after));
          UnknownFieldSet parsed = UnknownFieldSet.parseFrom(bytes);
          assertThat(parsed.getField(2).getVarintList())
              .containsExactly((number << 1) ^ (number >> 63));
          assertThat(parsed.toByteArray()).isEqualTo(bytes);
        }
      }
    }
  }

  @Test
  @SuppressWarnings("JdkObsolete") // It has no random access.
  void aDeclaredListOfAnyLengthAndClassMayHoldNulls() {
    for (int size = 1; size < 20; size++) {
      var list = new LinkedList<>(LongStream.range(0, size).mapToObj(Bytes::ofLong).toList());
      for (int nulls = 0; nulls < 2; nulls++) {
        var sample = new Containers(list, Set.of(), Map.of(), new TreeMap<>(), Optional.empty());
        assertThat(CODEC.decode(CODEC.encode(sample))).isEqualTo(sample);
        list.set(size / 2, null);
      }
    }
  }

  @Test
  void aSetKeepsItsOrder() {
    Object copy = CODEC.decode(CODEC.encode(new LinkedHashSet<>(List.of(3, 1, 2))));
    assertThat(copy).hasToString("[3, 1, 2]");
  }

  @Test
  void anEncoderGoesFromSmallValuesToHugeOnesAndBack() {
    Encoder encoder = CODEC.newEncoder();
    for (int size : new int[] {1, 40 << 20, 1, 1, 3 << 20, 9000}) {
      Bytes value = Bytes.wrap(new byte[size]);
      int length = encoder.encode(value);
      assertThat(value.equals(CODEC.decode(encoder.array(), 0, length))).isTrue();
    }
  }

  @Test
  void theLayoutIsPinnedAndIsProtocolBuffers() throws IOException {
    assertThat(HexFormat.of().formatHex(CODEC.encode(new Disk.Put(Bytes.of("k"), 3L))))
        .isEqualTo("0dfd33ef3412016b1b0d96ed264810061c");
    for (Object sample : SAMPLES) {
      assertThat(UnknownFieldSet.parseFrom(CODEC.encode(sample)).hasField(1)).isTrue();
    }
  }

  @Test
  void aNewerWritersComponentIsSkippedAndAnOlderWritersIsAbsent() throws IOException {
    UnknownFieldSet pair = UnknownFieldSet.parseFrom(CODEC.encode(new Pair(5, "five")));
    var group = UnknownFieldSet.Field.newBuilder().addGroup(pair).build();

    assertThat(CODEC.decode(pair.toBuilder().addField(4, group).build().toByteArray()))
        .isEqualTo(new Pair(5, "five"));
    assertThat(CODEC.decode(pair.toBuilder().clearField(3).build().toByteArray()))
        .isEqualTo(new Pair(5, null));
  }

  @Test
  void aPinnedSchemaAllowsAdditionsAndNoticesTheRest() {
    List<String> pinned = Codec.of(List.of(), List.of(Pair.class)).schema();
    assertThat(CODEC.breaks(pinned)).isEmpty();

    List<String> swapped =
        pinned.stream().map(fact -> fact.replace(" 2 first", " 3 first")).toList();
    assertThat(CODEC.breaks(swapped))
        .containsExactly("#" + TypeNumbers.DERIVED.of(Pair.class) + " 3 first: long");
    assertThat(Codec.of(List.of(), List.of()).breaks(pinned)).hasSize(4);
  }

  @Test
  void whatIsNotAValueIsRefusedUpFrontByName() {
    assertThatThrownBy(() -> Codec.of(List.of(), List.of(Mutable.class)))
        .hasMessageContainingAll("StringBuilder is not a value", "Mutable.text");
  }

  @Test
  void anUnregisteredTypeIsNeitherWrittenNorRead() {
    Codec bare = Codec.of(List.of(), List.of());
    assertThatThrownBy(() -> bare.encode(new Empty())).hasMessageContaining("Empty");
    assertThatThrownBy(() -> bare.encode(FACE.at(0))).hasMessageContaining("face@0");
    assertThatThrownBy(() -> bare.decode(CODEC.encode(new Empty())))
        .isInstanceOf(MalformedValue.class);
  }

  @Test
  void endlessNestingIsRefused() {
    Message deep =
        Stream.<Message>iterate(new Empty(), inner -> new Nested(inner, null, null))
            .skip(TypeSerializer.MAX_DEPTH + 1)
            .findFirst()
            .orElseThrow();
    assertThatThrownBy(() -> CODEC.decode(CODEC.encode(deep))).isInstanceOf(MalformedValue.class);
  }

  @Test
  void damagedBytesAreRefusedOrDecodeToAProperValue() {
    var random = new Random(1);
    int refused = 0;
    int runs = 200_000;
    for (int run = 0; run < runs; run++) {
      byte[] damaged = Damage.to(CODEC.encode(SAMPLES.get(run % SAMPLES.size())), random);
      Object value;
      try {
        value = CODEC.decode(damaged);
      } catch (MalformedValue expected) {
        refused++;
        continue;
      }
      assertThat(CODEC.decode(CODEC.encode(value))).isEqualTo(value);
    }
    assertThat(refused).isBetween(runs / 2, runs - 1000);
  }
}
