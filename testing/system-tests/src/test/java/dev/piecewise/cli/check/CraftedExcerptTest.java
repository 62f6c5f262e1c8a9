package dev.piecewise.cli.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.esotericsoftware.kryo.Kryo;
import com.esotericsoftware.kryo.io.Output;
import dev.piecewise.cli.Verb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A trace may come from anyone, so replaying it runs no code but that of the models. */
class CraftedExcerptTest {
  private static final AtomicInteger constructed = new AtomicInteger();

  static final class Trap {
    Trap() {
      constructed.incrementAndGet();
    }
  }

  record Snare() {
    Snare {
      constructed.incrementAndGet();
    }
  }

  @TempDir Path folder;

  static Stream<Object> contents() {
    return Stream.of(
        new Trap(),
        new Snare(),
        new ArrayList<>(List.of(new Trap())),
        new ArrayList<>(List.of(new Trap[][] {{new Trap()}})));
  }

  @ParameterizedTest
  @MethodSource("contents")
  void aClassThatIsNoPartOfAModelIsNotConstructed(Object content) throws IOException {
    Path file = folder.resolve("bug.trace");
    var kryo = new Kryo();
    kryo.setRegistrationRequired(false);
    kryo.setReferences(true);
    try (var out = new Output(Files.newOutputStream(file))) {
      out.writeBytes("piecewise excerpt 1\n".getBytes(UTF_8));
      kryo.writeClassAndObject(out, content);
    }
    int before = constructed.get();
    Verb replay = Verb.run("replay", file);
    assertThat(constructed).hasValue(before);
    replay.isRefused("no part of a model");
  }
}
