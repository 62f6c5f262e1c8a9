package dev.piecewise.runtime.codec;

import static dev.piecewise.runtime.codec.TypeTableTest.codec;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Each case is a later version of {@link Row}. What the rules allow must read the same bytes. */
class SchemaRulesTest {
  sealed interface Detail {}

  sealed interface FewerDetails {}

  record Note(String text) implements Detail, FewerDetails {}

  record Count(long count) implements Detail {}

  record Row(int id, Detail detail, List<Note> notes, String name) {}

  private static final String NOTE = "\n101 " + Note.class.getName();
  private static final String DETAILS = NOTE + "\n102 " + Count.class.getName();
  private static final Codec EARLIER = version(Row.class, DETAILS);
  private static final byte[] BYTES =
      EARLIER.encode(new Row(-7, new Count(3), List.of(new Note("note")), "name"));

  private static Codec version(Class<?> row, String rest) {
    return codec(row, "100 " + row.getName() + rest);
  }

  private static Object readBy(Codec later) {
    assertThat(later.breaks(EARLIER.schema())).isEmpty();
    return later.decode(BYTES);
  }

  record Grown(
      long id,
      Detail detail,
      List<Note> notes,
      String name,
      boolean flag,
      List<Note> more,
      Optional<Count> count) {
    Grown {
      more = List.copyOf(more);
    }
  }

  @Test
  void appendedComponentsReadAsZeroOrEmpty() {
    assertThat(readBy(version(Grown.class, DETAILS)))
        .isEqualTo(
            new Grown(
                -7,
                new Count(3),
                List.of(new Note("note")),
                "name",
                false,
                List.of(),
                Optional.empty()));
  }

  record GrownByNull(int id, Detail detail, List<Note> notes, String name, Count count) {}

  @Test
  void anAppendedComponentThatWouldBeNullIsRefused() {
    assertThat(version(GrownByNull.class, DETAILS).breaks(EARLIER.schema()))
        .containsExactly("#100 6 count: #102 is new, and would read as null: make it an Optional");
  }

  record Shrunk(int id, String name) {}

  record Emptied() {}

  @Test
  void retiredFieldsAreSkippedAndTheirTypesMayGo() {
    Codec later = version(Shrunk.class, " retired:3,4");

    assertThat(readBy(later)).isEqualTo(new Shrunk(-7, "name"));
    assertThat(later.decode(later.encode(new Shrunk(1, "a")))).isEqualTo(new Shrunk(1, "a"));
    assertThat(readBy(version(Emptied.class, " retired:2,3,4,5"))).isEqualTo(new Emptied());
  }

  @Test
  void aComponentThatIsDeletedAndNotRetiredIsRefused() {
    Codec later = version(Shrunk.class, "");

    assertThatThrownBy(() -> later.decode(BYTES)).isInstanceOf(MalformedValue.class);
    assertThat(later.breaks(EARLIER.schema())).contains("#100 3 detail: any", "#102");
  }

  @Test
  void aRetiredFieldCannotBeUsedAgain() {
    assertThat(EARLIER.breaks(version(Shrunk.class, " retired:3,4").schema()))
        .contains("#100 3 retired", "#100 4 retired");
  }

  record Narrowed(int id, FewerDetails detail, List<Note> notes, String name) {}

  @Test
  void aTypeThatEarlierBytesCanHoldMustStay() {
    Codec later = version(Narrowed.class, NOTE);

    assertThatThrownBy(() -> later.decode(BYTES)).isInstanceOf(MalformedValue.class);
    assertThat(later.breaks(EARLIER.schema())).contains("#100 3 admits #102", "#102");
    assertThat(codec(Note.class, NOTE).breaks(EARLIER.schema())).contains("#100 root");
  }
}
