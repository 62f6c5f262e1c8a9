package dev.piecewise.checker.plant;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Brings a stale patch up to date by a three-way merge. The base is the source at the patch's last
 * commit, and the two sides are that with the patch, and the source as it is now. A patch goes
 * stale just when its own lines change, where any merge of lines conflicts. So this merges tokens.
 */
public final class PatchMerge {
  /** A word or a sign, or a run of white space. */
  private static final Pattern TOKEN = Pattern.compile("\\w+|\\s+|.");

  /** Stands for a line break inside a token, and is in no source. */
  private static final String BREAK = "\u0001";

  private final Path root;
  private final Path scratch;

  /**
   * Merges in a Git work tree.
   *
   * @param root the top of that tree, which the paths in patches are relative to
   */
  public PatchMerge(Path root, Path scratch) {
    this.root = root;
    this.scratch = scratch;
  }

  /**
   * The patch's new text, with its header and prose as they were.
   *
   * @throws BadPatch if both sides changed the same tokens, or a file has gone
   */
  public String merged(Patch patch) throws IOException, InterruptedException {
    String file = patch.file().toAbsolutePath().toString();
    String commit = git("log", "-1", "--format=%H", "--", file).output.strip();
    if (commit.isEmpty()) {
      throw new BadPatch(patch.name() + " is in no commit, so it has no base to merge from");
    }
    var text = new StringBuilder(patch.preamble());
    for (String path : patch.files()) {
      String base = git("show", commit + ":" + path).output;
      String now = pathNow(commit, path);
      if (!Files.isRegularFile(root.resolve(now))) {
        throw new BadPatch(patch.name() + " cannot be merged: " + path + " has gone");
      }
      String source = Files.readString(root.resolve(now));
      GitResult merge =
          git(
              "merge-file",
              "--stdout",
              write("source", tokenPerLine(source)),
              write("base", tokenPerLine(base)),
              write("patched", tokenPerLine(patch.applyTo(path, base))));
      String patched = merge.output.replace("\n", "").replace(BREAK, "\n");
      if (merge.exitCode != 0 || patched.equals(source)) {
        throw new BadPatch(patch.name() + " cannot be merged: its own tokens changed in " + now);
      }
      text.append("--- a/%1$s\n+++ b/%1$s\n".formatted(now)).append(hunks(source, patched));
    }
    return text.toString();
  }

  private String pathNow(String commit, String path) throws IOException, InterruptedException {
    if (Files.exists(root.resolve(path))) {
      return path;
    }
    return git("diff", "--find-renames", "--name-status", "--diff-filter=R", commit)
        .output
        .lines()
        .map(line -> line.split("\t", -1))
        .filter(columns -> columns[1].equals(path))
        .map(columns -> columns[2])
        .findFirst()
        .orElse(path);
  }

  private String hunks(String before, String after) throws IOException, InterruptedException {
    return git("diff", "--no-index", "--no-color", write("before", before), write("after", after))
        .output
        .lines()
        .dropWhile(line -> !line.startsWith("@@"))
        .map(line -> (line.startsWith("@@") ? "@@" : line) + "\n")
        .collect(Collectors.joining());
  }

  private static String tokenPerLine(String source) {
    return TOKEN
        .matcher(source)
        .results()
        .map(MatchResult::group)
        .map(token -> token.replace("\n", BREAK) + "\n")
        .collect(Collectors.joining());
  }

  private String write(String name, String text) throws IOException {
    return Files.writeString(scratch.resolve(name), text).toAbsolutePath().toString();
  }

  private GitResult git(String... arguments) throws IOException, InterruptedException {
    var command = new ArrayList<>(List.of("git"));
    command.addAll(List.of(arguments));
    Process git =
        new ProcessBuilder(command)
            .directory(root.toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    String output = new String(git.getInputStream().readAllBytes(), UTF_8);
    return new GitResult(git.waitFor(), output);
  }

  private record GitResult(int exitCode, String output) {}
}
