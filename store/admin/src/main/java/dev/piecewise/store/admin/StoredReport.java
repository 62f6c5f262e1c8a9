package dev.piecewise.store.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.piecewise.runtime.codec.Json;
import dev.piecewise.store.recovery.RecoveryReports.Page;
import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * What a run of {@code recover} says that it gives up. Survivors store it, since the run may be
 * interrupted or its output lost, and no later run finds the same again.
 */
final class StoredReport {
  private static final int COPIES = 3;
  private static final int PAGE_BYTES = 256 << 10;

  /** A release that does not run this version has no reports, and refuses the question. */
  private static final int FIRST_VERSION = 2;

  /** Ends each line's JSON, which never contains it. */
  private static final String END = "\0";

  /** One sentence, and the transaction that it is about, or null. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Line(String sentence, Losses.Transaction atRisk) {}

  record Run(String began, List<Line> lines) {}

  private final Survivors survivors;
  private final Consumer<String> warnings;

  /** The nodes that have not failed to store a page. */
  private final List<Integer> keepers;

  private final long beganMillis = System.currentTimeMillis();
  private final ByteArrayOutputStream unsent = new ByteArrayOutputStream();
  private int pages;

  StoredReport(Survivors survivors, Consumer<String> warnings) {
    this.warnings = warnings;
    this.survivors = survivors;
    keepers = new ArrayList<>(survivors.ids());
  }

  void add(Line line) {
    unsent.writeBytes((Json.write(line) + END).getBytes(UTF_8));
    if (unsent.size() >= PAGE_BYTES / 2) {
      flush();
    }
  }

  /** Returns once the lines are on disk, unless no node can store them. */
  void flush() {
    byte[] bytes = unsent.toByteArray();
    unsent.reset();
    for (int from = 0; from < bytes.length; from += PAGE_BYTES) {
      store(Arrays.copyOfRange(bytes, from, Math.min(bytes.length, from + PAGE_BYTES)));
    }
  }

  private void store(byte[] page) {
    String name = "%016x-%08x".formatted(beganMillis, pages++);
    List<String> request =
        List.of("REPORTS", "PUT", name, Base64.getEncoder().encodeToString(page));
    for (int stored = 0; stored < Math.min(COPIES, keepers.size()); ) {
      try {
        survivors.call(keepers.get(stored), request, Page.class);
        stored++;
      } catch (Exit _) {
        keepers.remove(stored);
        if (keepers.isEmpty()) {
          warnings.accept("No node stores this report, so keep what is printed.");
        }
      }
    }
  }

  /** Every run of which any of the nodes has a report, oldest first. */
  static List<Run> readAll(Survivors survivors) {
    var copies = new ArrayList<Page>();
    for (int node : survivors.ids()) {
      if (survivors.cluster().versions().get(node).release().newest() < FIRST_VERSION) {
        continue;
      }
      for (Page page = after("", node, survivors);
          page.name() != null;
          page = after(page.name(), node, survivors)) {
        copies.add(page);
      }
    }
    return runsIn(copies);
  }

  /** From every node's copy of each page. */
  static List<Run> runsIn(List<Page> copies) {
    var pages = copies.stream().collect(groupingBy(Page::name, TreeMap::new, toList()));
    var runs = new TreeMap<Long, List<String>>();
    pages.forEach(
        (name, ofPage) -> {
          List<String> run =
              runs.computeIfAbsent(
                  HexFormat.fromHexDigitsToLong(name, 0, 16), _ -> new ArrayList<>());
          if (HexFormat.fromHexDigits(name, 17, name.length()) != run.size()) {
            throw new Exit(Exit.FAILED, "a part of the list is only on nodes that do not answer.");
          }
          run.add(contentsOf(name, ofPage));
        });
    return runs.entrySet().stream()
        .map(it -> new Run(Instant.ofEpochMilli(it.getKey()).toString(), linesIn(it.getValue())))
        .toList();
  }

  /** A page of release 0.2.0 has no checksum, so there only the other copies show damage. */
  private static String contentsOf(String name, List<Page> copies) {
    List<String> whole = copies.stream().map(Page::base64).filter(Objects::nonNull).toList();
    return whole.stream()
        .filter(it -> 2 * Collections.frequency(whole, it) > whole.size())
        .findFirst()
        .orElseThrow(
            () ->
                new Exit(
                    Exit.FAILED,
                    ("a part of the list is damaged, and no node that answers has a copy that is"
                            + " known to be good. Start the other nodes, or move the files"
                            + " recoveries/%s-* out of the data folders to list the other runs.")
                        .formatted(name.substring(0, 16))));
  }

  private static Page after(String name, int node, Survivors survivors) {
    return survivors.call(node, List.of("REPORTS", "AFTER", name), Page.class);
  }

  /** A run that was interrupted may have stored a part of its last line, and not acted on it. */
  private static List<Line> linesIn(List<String> pages) {
    var bytes = new ByteArrayOutputStream();
    pages.forEach(page -> bytes.writeBytes(Base64.getDecoder().decode(page)));
    String[] lines = bytes.toString(UTF_8).split(END, -1);
    return Arrays.stream(lines, 0, lines.length - 1)
        .map(line -> Json.readReply(line, Line.class))
        .toList();
  }
}
