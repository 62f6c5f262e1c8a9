package dev.piecewise.checker.conform;

import com.esotericsoftware.kryo.Kryo;
import com.esotericsoftware.kryo.Serializer;
import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import dev.piecewise.checker.DamagedTrace;
import dev.piecewise.machine.Shelf;
import dev.piecewise.machine.Shelves;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The last entries before a violation, with the follower as it was before them, and as much of its
 * shelves as they touch. It replays without the recording. Its file names classes, and only those
 * of the models' packages are loaded.
 */
public final class Excerpt {
  private static final byte[] MAGIC = "piecewise excerpt 1\n".getBytes(StandardCharsets.UTF_8);

  private final byte[] follower;
  private final List<Map<?, ?>> shelves = new ArrayList<>();
  private final List<Entry> entries = new ArrayList<>();

  /** The stamp of the violation. Later entries are for looking ahead: their keys are not here. */
  private long judgedUpTo;

  /** What came of replaying one. */
  public record Replayed(String name, List<Entry> entries, Optional<Unexplained> violation) {
    public String report() {
      var text = new StringBuilder();
      for (Entry entry : entries) {
        text.append("%12d  %s%n".formatted(entry.stamp(), entry));
      }
      return text
          + violation
              .map(it -> "Violated: %s, where %s%n%s".formatted(name, it.entry(), it.getMessage()))
              .orElse("The model explains all of this now.");
    }
  }

  /** Begins here. The follower's shelves go on noting what is asked of them. */
  Excerpt(Follower from) {
    var out = new Output(4096, -1);
    kryo(List.of()).writeClassAndObject(out, from);
    follower = out.toBytes();
  }

  void add(Entry entry) {
    entries.add(entry);
  }

  void write(Entry violation, Path file) throws IOException {
    judgedUpTo = violation.stamp();
    Files.createDirectories(file.toAbsolutePath().getParent());
    try (var out = new Output(Files.newOutputStream(file))) {
      out.writeBytes(MAGIC);
      Pickling.forFiles(List.of()).writeClassAndObject(out, this);
    }
  }

  public static boolean isOne(Path file) throws IOException {
    try (var in = Files.newInputStream(file)) {
      return Arrays.equals(in.readNBytes(MAGIC.length), MAGIC);
    }
  }

  /**
   * Follows the entries again, with the model's code as it is now.
   *
   * @param packages those of the models, their guides and their messages, with all below them
   * @throws DamagedTrace if the file is no excerpt, names a class from elsewhere, or the model's
   *     fields have changed since
   * @throws Lost if the follower can no longer tell
   */
  public static Replayed replay(Path file, Collection<String> packages) throws IOException {
    Excerpt excerpt;
    Follower follower;
    try (var in = new Input(Files.newInputStream(file))) {
      in.skip(MAGIC.length);
      excerpt = (Excerpt) Pickling.forFiles(packages).readClassAndObject(in);
      follower = (Follower) excerpt.kryo(packages).readClassAndObject(new Input(excerpt.follower));
    } catch (RuntimeException failure) {
      for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
        if (cause instanceof Pickling.ForeignClass) {
          throw new DamagedTrace(
              file,
              "it names the class %.200s, which is no part of a model"
                  .formatted(cause.getMessage()));
        }
      }
      throw new DamagedTrace(file, "it is damaged, or the fields of its model have changed");
    }
    try {
      excerpt.entries.forEach(follower::follow);
      follower.finish();
      return new Replayed(follower.name(), excerpt.entries, Optional.empty());
    } catch (Unexplained violation) {
      return new Replayed(
          follower.name(),
          excerpt.entries,
          Optional.of(violation).filter(it -> it.entry().stamp() <= excerpt.judgedUpTo));
    }
  }

  /** Writes a shelf on disk as a number, and reads it back as a shelf in memory. */
  private Kryo kryo(Collection<String> packages) {
    Kryo kryo = Pickling.forFiles(packages);
    kryo.register(
        DiskShelf.class,
        new Serializer<Shelf<?, ?>>() {
          @Override
          public void write(Kryo unused, Output out, Shelf<?, ?> shelf) {
            out.writeInt(shelves.size());
            shelves.add(((DiskShelf<?, ?>) shelf).noteUse());
          }

          @Override
          public Shelf<?, ?> read(Kryo unused, Input in, Class<? extends Shelf<?, ?>> type) {
            return inMemory(shelves.get(in.readInt()));
          }
        });
    return kryo;
  }

  @SuppressWarnings("unchecked") // They were the keys of a shelf.
  private static <K extends Comparable<K>> Shelf<K, Object> inMemory(Map<?, ?> used) {
    Shelf<K, Object> shelf = Shelves.IN_MEMORY.create();
    used.forEach(
        (key, value) -> {
          if (value != null) {
            shelf.put((K) key, value);
          }
        });
    return shelf;
  }
}
