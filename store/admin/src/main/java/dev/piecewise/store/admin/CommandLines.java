package dev.piecewise.store.admin;

import dev.piecewise.runtime.StartRefused;
import dev.piecewise.runtime.codec.Json;
import dev.piecewise.store.identity.version.Release;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine;

/** How every subcommand reads its flags and reports its errors. */
public final class CommandLines {
  public static final String VERSION = "Piecewise " + Release.NAME;

  /** A subcommand whose JSON document has some fields even when it holds only an error. */
  public interface WithErrorFields {
    Map<String, Object> errorFields();
  }

  private CommandLines() {}

  /** Any command, with the flags and the exit codes that all verbs share. */
  public static CommandLine of(Object command) {
    return new CommandLine(command)
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Duration.class, Durations::parse)
        .registerConverter(Path.class, CommandLines::pathOf)
        .setExecutionStrategy(CommandLines::run)
        .setParameterExceptionHandler(
            (mistake, arguments) -> {
              CommandLine verb = mistake.getCommandLine();
              if (arguments.length == 0) {
                verb.usage(verb.getErr());
                return Exit.BAD_INPUT;
              }
              return end(
                  verb,
                  List.of(arguments),
                  Exit.BAD_INPUT,
                  inPlainWords(mistake.getMessage()) + " (see --help).");
            })
        .setExecutionExceptionHandler(
            (failure, verb, parsed) -> {
              List<String> words = parsed.originalArgs();
              return switch (failure) {
                case Exit exit -> end(verb, words, exit.code(), exit.getMessage());
                case StartRefused _ -> end(verb, words, Exit.BAD_INPUT, failure.getMessage());
                case IOException _ -> end(verb, words, Exit.FAILED, failure + ".");
                default -> {
                  end(verb, words, Exit.FAILED, failure + ".");
                  throw failure;
                }
              };
            });
  }

  /** A URL would pass for a relative path, and a backup would go into a folder named "s3:". */
  private static Path pathOf(String text) {
    if (text.matches("(?s)\\p{Alpha}[\\p{Alnum}+.-]*://.*")) {
      throw new CommandLine.TypeConversionException(
          "that is a URL, and only a path on this machine will do. Use a local or mounted folder,"
              + " and copy it with your own tools");
    }
    return Path.of(text);
  }

  private static int run(CommandLine.ParseResult parsed) {
    // A root without a writer would later make one, and impose it on every verb.
    CommandLine root = parsed.commandSpec().commandLine();
    root.setOut(new WatchedOutput(root.getOut()));
    int code = new CommandLine.RunLast().execute(parsed);
    try {
      WatchedOutput.requireWritten(root.getOut());
      return code;
    } catch (Exit failure) {
      return end(root, List.of(), code == Exit.HELD ? failure.code() : code, failure.getMessage());
    }
  }

  /** For two ways of saying one thing, picocli prints its whole grammar, twice. */
  private static String inPlainWords(String complaint) {
    return complaint.contains("expected only one match")
        ? "some of these flags are mutually exclusive"
        : complaint.replaceFirst("^Error: ", "");
  }

  /**
   * Under {@code --json}, a verb that has printed no document of its own gets one for its error.
   */
  private static int end(CommandLine verb, List<String> words, int code, String sentence) {
    verb.getErr().println("piecewise: " + sentence);
    boolean asksForJson = words.stream().anyMatch(word -> word.matches("--json(=(?i:true))?"));
    if (asksForJson && !(verb.getOut() instanceof WatchedOutput out && out.isUsed())) {
      var document =
          new TreeMap<String, Object>(Map.of("error", String.valueOf(sentence), "exit_code", code));
      if (verb.getCommand() instanceof WithErrorFields command) {
        document.putAll(command.errorFields());
      }
      verb.getOut().println(Json.write(document));
    }
    return code;
  }
}
