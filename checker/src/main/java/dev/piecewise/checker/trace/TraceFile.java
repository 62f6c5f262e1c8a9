package dev.piecewise.checker.trace;

import dev.piecewise.checker.DamagedTrace;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.value.TraceText;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32;

/**
 * Writes and reads traces. A file ends with a checksum, so damage is never taken for divergence.
 */
public final class TraceFile {
  private static final String FORMAT = "piecewise trace 1";
  private static final String CHECKSUM = "checksum: ";
  private static final Pattern STEP = Pattern.compile(" {0,2}\\d+\\. (.*)");

  private TraceFile() {}

  /** Writes a trace into a folder, under a name that depends only on what it says. */
  public static Path write(Trace trace, Violation violation, Path folder) {
    var notes = new StringBuilder("blames: " + violation.blames() + "\n");
    violation.detail().lines().forEach(line -> notes.append("# ").append(line).append('\n'));
    String body = textOf(trace, notes + "# To run it again: ./piecewise replay THIS-FILE\n");
    try {
      Path file =
          Files.createDirectories(folder)
              .resolve(
                  trace.check().replaceAll("[^\\w.-]", "_") + "-" + checksumOf(body) + ".trace");
      return Files.writeString(file, withChecksum(body));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write a trace in " + folder, e);
    }
  }

  /**
   * Writes a run without the details of a violation. Another process sees the old file or the new
   * one.
   */
  public static void replace(Path file, Trace trace) throws IOException {
    Path part =
        Files.createDirectories(file.getParent()).resolve(ProcessHandle.current().pid() + ".part");
    Files.writeString(part, withChecksum(textOf(trace, "")));
    Files.move(part, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private static String withChecksum(String body) {
    return body + CHECKSUM + checksumOf(body) + "\n";
  }

  private static String textOf(Trace trace, String notes) {
    var text = new StringBuilder(FORMAT + "\n");
    text.append("check: ").append(trace.check()).append('\n');
    text.append("suite: ").append(trace.suite()).append('\n');
    text.append("violation: ").append(trace.headline()).append('\n');
    text.append(notes).append('\n');
    for (int index = 0; index < trace.entries().size(); index++) {
      text.append(trace.entries().get(index).text(index + 1));
    }
    return TraceText.encodable(text.append('\n').toString());
  }

  /**
   * Reads a trace.
   *
   * @throws DamagedTrace if the file is missing, cut short, changed or not a trace
   */
  public static Trace read(Path file) {
    try {
      return parse(file);
    } catch (NumberFormatException _) {
      throw new DamagedTrace(file, "a step has something else where a number belongs");
    }
  }

  private static Trace parse(Path file) {
    List<String> lines = bodyOf(file).lines().toList();
    var entries = new ArrayList<Trace.Entry>();
    for (int at = 0; at < lines.size(); at++) {
      Matcher step = STEP.matcher(lines.get(at));
      if (step.matches()) {
        entries.add(
            entry(
                step.group(1),
                lines.subList(at + 1, lines.size()).stream()
                    .takeWhile(line -> line.startsWith(Trace.INDENT))
                    .map(line -> line.substring(Trace.INDENT.length()))
                    .toList()));
      }
    }
    return new Trace(
        field(file, lines, "check"),
        field(file, lines, "suite"),
        field(file, lines, "violation"),
        entries);
  }

  private static String bodyOf(Path file) {
    String text;
    try {
      text = Files.readString(file).replace("\r\n", "\n");
    } catch (CharacterCodingException _) {
      throw new DamagedTrace(file, "it is not text");
    } catch (IOException _) {
      throw new DamagedTrace(file, "it is missing or cannot be read");
    }
    int end = text.lastIndexOf("\n" + CHECKSUM) + 1;
    if (!text.startsWith(FORMAT + "\n")) {
      throw new DamagedTrace(file, "it does not begin with \"" + FORMAT + "\"");
    } else if (end == 0) {
      throw new DamagedTrace(file, "it is cut short");
    } else if (!text.substring(end).strip().equals(CHECKSUM + checksumOf(text.substring(0, end)))) {
      throw new DamagedTrace(
          file, "it is damaged or was edited, since its checksum does not match");
    }
    return text.substring(0, end);
  }

  private static Trace.Entry entry(String input, List<String> details) {
    List<Integer> choices = List.of();
    int cut = Step.WHOLE;
    var effects = new ArrayList<String>();
    for (String line : details) {
      if (line.startsWith(Trace.CHOICES)) {
        choices =
            Stream.of(line.substring(Trace.CHOICES.length()).split(" "))
                .map(Integer::valueOf)
                .toList();
      } else if (line.startsWith(Trace.CUT)) {
        cut = Integer.parseInt(line.substring(Trace.CUT.length()));
      } else {
        effects.add(line);
      }
    }
    return new Trace.Entry(input, choices, cut, effects);
  }

  private static String field(Path file, List<String> lines, String name) {
    return lines.stream()
        .filter(line -> line.startsWith(name + ": "))
        .map(line -> line.substring(name.length() + 2))
        .findFirst()
        .orElseThrow(() -> new DamagedTrace(file, "it names no " + name));
  }

  private static String checksumOf(String text) {
    var crc = new CRC32();
    crc.update(text.getBytes(StandardCharsets.UTF_8));
    return HexFormat.of().toHexDigits((int) crc.getValue());
  }
}
