package dev.piecewise.cli.wire;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;

/** Commands that both we and Redis have, on few keys, with awkward values and some mistakes. */
final class RandomCommands {
  static final List<String> KEYS = List.of("a", "b", "c", "{a}d", "", "e\r\n\0\u00ff");

  private static final List<String> SMALL_NUMBERS = List.of("0", "1", "-1", "7", "42", "-300");

  private static final List<String> AWKWARD =
      List.of(
          "9223372036854775807",
          "9223372036854775806",
          "-9223372036854775808",
          "9223372036854775808",
          "-0",
          "+1",
          "01",
          " 1",
          "1 ",
          "1.5",
          "-",
          "",
          "text",
          "\r\n\u00fe");

  /** Whether in seconds or milliseconds, each has long passed, is far off, or is no time. */
  private static final List<String> TIMES =
      List.of(
          "9000000000000",
          "9000000000700",
          "8000000000000",
          "8000000000000",
          "1",
          "0",
          "-1",
          "x",
          "9223372036854776");

  /** K is a key, V a value and O an option of SET. A form that is listed twice is likelier. */
  private static final List<String> FORMS =
      List.of(
          "GET K",
          "SET K V",
          "SET K V",
          "SET K V O",
          "SET K V O O",
          "SETNX K V",
          "GETSET K V",
          "GETDEL K",
          "DEL K",
          "DEL K K K",
          "UNLINK K K",
          "EXISTS K K K",
          "TYPE K",
          "STRLEN K",
          "APPEND K V",
          "INCR K",
          "INCRBY K V",
          "DECR K",
          "DECRBY K V",
          "MGET K K K K",
          "MSET K V K V",
          "MSETNX K V",
          "MSETNX K V K V",
          "MSETNX K V K V",
          "MULTI",
          "MULTI",
          "MULTI",
          "EXEC",
          "EXEC",
          "EXEC",
          "EXEC",
          "EXEC",
          "EXEC",
          "DISCARD",
          "WATCH K",
          "WATCH K K",
          "UNWATCH",
          "PING",
          "ECHO V");

  private static final List<String> RARE_FORMS =
      List.of(
          "DBSIZE",
          "FLUSHALL",
          "SELECT 0",
          "SELECT 1",
          "SELECT x",
          "PING V",
          "AUTH V",
          "AUTH default V",
          "AUTH nobody V",
          "CLIENT SETNAME V",
          "CLIENT GETNAME",
          "CLIENT NONSENSE",
          "HELLO 4",
          "HELLO x",
          "NONSENSE",
          "NONSENSE 1 two",
          "SCAN x",
          "SCAN 0 COUNT 0");

  private final Random random;

  private final List<String> forms = new ArrayList<>(FORMS);

  RandomCommands(Random random) {
    this(random, List.of());
  }

  /** In {@code moreForms}, N is a small number, T a Unix time and C a condition of EXPIRE. */
  RandomCommands(Random random, List<String> moreForms) {
    this.random = random;
    forms.addAll(moreForms);
  }

  List<String> next() {
    boolean rare = random.nextInt(12) == 0;
    var words = new ArrayList<String>();
    for (String part : pick(rare ? RARE_FORMS : forms).split(" ", -1)) {
      words.add(
          switch (part) {
            case "K" -> pick(KEYS);
            case "V" -> pick(random.nextInt(5) == 0 ? AWKWARD : SMALL_NUMBERS);
            case "N" -> Integer.toString(random.nextInt(-6, 7));
            case "T" -> pick(TIMES);
            case "C" -> pick(List.of("NX", "XX", "GT", "LT", "gt", "what"));
            case "O" -> pick(List.of("NX", "nx", "XX", "GET", "get", "KEEPTTL", "what"));
            default -> random.nextBoolean() ? part : part.toLowerCase(Locale.ROOT);
          });
    }
    // EXEC with an argument is a documented difference.
    if (!rare && random.nextInt(40) == 0 && !words.getFirst().equalsIgnoreCase("EXEC")) {
      if (words.size() > 1 && random.nextBoolean()) {
        words.removeLast();
      } else {
        words.add(pick(KEYS));
      }
    }
    return words;
  }

  String pattern() {
    var pattern = new StringBuilder();
    for (int length = 1 + random.nextInt(5); length > 0; length--) {
      pattern.append(
          pick(List.of("a", "b", "*", "*", "?", "[", "]", "^", "-", "\\", "[ab]", "[a-c]")));
    }
    return pattern.toString();
  }

  private String pick(List<String> options) {
    return options.get(random.nextInt(options.size()));
  }
}
