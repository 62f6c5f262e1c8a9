package dev.piecewise.runtime.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class TypeTableTest {
  enum Colour {
    RED,
    GREEN
  }

  record Paint(Colour colour) {}

  enum Hue {
    LIME,
    SCARLET
  }

  record Dye(Hue colour) {}

  private static final String PAINT = "100 " + Paint.class.getName() + "\n";
  private static final String COLOUR = "101 " + Colour.class.getName();

  static Codec codec(Class<?> type, String lines) {
    var table = new StringBuilder(lines).append('\n');
    int number = 0;
    for (String builtIn :
        Codec.of(List.of(), List.of()).types().stream().map(Class::getName).sorted().toList()) {
      table.append(++number).append(' ').append(builtIn).append('\n');
    }
    return Codec.of(List.of(), List.of(type), new TypeTable("the table", table.toString()));
  }

  @Test
  void renamingTypesAndReorderingConstantsChangesNoBytes() {
    Codec before = codec(Paint.class, PAINT + COLOUR + " RED=0 GREEN=1");
    Codec after =
        codec(
            Dye.class,
            "100 %s\n101 %s SCARLET=0 LIME=1".formatted(Dye.class.getName(), Hue.class.getName()));

    assertThat(after.decode(before.encode(new Paint(Colour.GREEN)))).isEqualTo(new Dye(Hue.LIME));
    assertThat(after.breaks(before.schema())).isEmpty();
  }

  @Test
  void aMissingNumberIsRefusedWithWhatToAdd() {
    assertThatThrownBy(() -> codec(Paint.class, PAINT))
        .hasMessageContaining("Add the line 'NUMBER " + Colour.class.getName() + "'");
    assertThatThrownBy(() -> codec(Paint.class, PAINT + COLOUR + " RED=0"))
        .hasMessageContaining("Add 'GREEN=1'");
  }

  @Test
  void noNumberHasTwoMeanings() {
    assertThatThrownBy(() -> codec(Paint.class, "100 retired\n" + PAINT))
        .hasMessageContaining("100 is used twice");
    assertThatThrownBy(() -> codec(Paint.class, PAINT + COLOUR + " RED=0 GREEN=0"))
        .hasMessageContaining("GREEN=0");
  }
}
