package dev.piecewise.checker.conform;

import com.esotericsoftware.kryo.Kryo;
import com.esotericsoftware.kryo.KryoException;
import com.esotericsoftware.kryo.Serializer;
import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import dev.piecewise.checker.DamagedTrace;
import dev.piecewise.machine.SpillableMap;
import dev.piecewise.machine.SpillableMaps;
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
public final class ViolationExcerpt {
  private static final byte[] MAGIC = "piecewise excerpt 1\n".getBytes(StandardCharsets.UTF_8);

  private final byte[] follower;
  private final List<Map<?, ?>> shelves = new ArrayList<>();
  private final List<RecordedStep> entries = new ArrayList<>();

  /** The stamp of the violation. Later entries are for looking ahead: their keys are not here. */
  private long judgedUpTo;

  /** What came of replaying one. */
  public record Replayed(
      String name, List<RecordedStep> entries, Optional<ConformanceViolation> violation) {
    public String report() {
      var text = new StringBuilder();
      for (RecordedStep recordedStep : entries) {
        text.append("%12d  %s%n".formatted(recordedStep.stamp(), recordedStep));
      }
      return text
          + violation
              .map(it -> "Violated: %s, where %s%n%s".formatted(name, it.entry(), it.getMessage()))
              .orElse("The model explains all of this now.");
    }
  }

  /**
   * Begins here, unless the follower cannot be written. Its shelves go on noting what is asked of
   * them.
   */
  static Optional<ViolationExcerpt> from(TraceValidator follower) {
    try {
      return Optional.of(new ViolationExcerpt(follower));
    } catch (KryoException _) {
      return Optional.empty();
    }
  }

  private ViolationExcerpt(TraceValidator from) {
    var out = new Output(4096, -1);
    kryo(List.of()).writeClassAndObject(out, from);
    follower = out.toBytes();
  }

  void add(RecordedStep recordedStep) {
    entries.add(recordedStep);
  }

  void write(RecordedStep violation, Path file) throws IOException {
    judgedUpTo = violation.stamp();
    Files.createDirectories(file.toAbsolutePath().getParent());
    try (var out = new Output(Files.newOutputStream(file))) {
      out.writeBytes(MAGIC);
      ModelSerializer.forFiles(List.of()).writeClassAndObject(out, this);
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
   * @throws ValidationInconclusive if the follower can no longer tell
   */
  public static Replayed replay(Path file, Collection<String> packages) throws IOException {
    ViolationExcerpt violationExcerpt;
    TraceValidator traceValidator;
    try (var in = new Input(Files.newInputStream(file))) {
      in.skip(MAGIC.length);
      violationExcerpt =
          (ViolationExcerpt) ModelSerializer.forFiles(packages).readClassAndObject(in);
      traceValidator =
          (TraceValidator)
              violationExcerpt
                  .kryo(packages)
                  .readClassAndObject(new Input(violationExcerpt.follower));
    } catch (RuntimeException failure) {
      for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
        if (cause instanceof ModelSerializer.ForeignClass) {
          throw new DamagedTrace(
              file,
              "it names the class %.200s, which is no part of a model"
                  .formatted(cause.getMessage()));
        }
      }
      throw new DamagedTrace(file, "it is damaged, or the fields of its model have changed");
    }
    try {
      violationExcerpt.entries.forEach(traceValidator::follow);
      traceValidator.finish();
      return new Replayed(traceValidator.name(), violationExcerpt.entries, Optional.empty());
    } catch (ConformanceViolation violation) {
      return new Replayed(
          traceValidator.name(),
          violationExcerpt.entries,
          Optional.of(violation).filter(it -> it.entry().stamp() <= violationExcerpt.judgedUpTo));
    }
  }

  /** Writes a shelf on disk as a number, and reads it back as a shelf in memory. */
  private Kryo kryo(Collection<String> packages) {
    Kryo kryo = ModelSerializer.forFiles(packages);
    kryo.register(
        DiskBackedMap.class,
        new Serializer<SpillableMap<?, ?>>() {
          @Override
          public void write(Kryo unused, Output out, SpillableMap<?, ?> spillableMap) {
            out.writeInt(shelves.size());
            shelves.add(((DiskBackedMap<?, ?>) spillableMap).noteUse());
          }

          @Override
          public SpillableMap<?, ?> read(
              Kryo unused, Input in, Class<? extends SpillableMap<?, ?>> type) {
            return inMemory(shelves.get(in.readInt()));
          }
        });
    return kryo;
  }

  @SuppressWarnings("unchecked") // They were the keys of a shelf.
  private static <K extends Comparable<K>> SpillableMap<K, Object> inMemory(Map<?, ?> used) {
    SpillableMap<K, Object> spillableMap = SpillableMaps.IN_MEMORY.create();
    used.forEach(
        (key, value) -> {
          if (value != null) {
            spillableMap.put((K) key, value);
          }
        });
    return spillableMap;
  }
}
