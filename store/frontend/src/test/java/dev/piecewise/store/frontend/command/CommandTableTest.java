package dev.piecewise.store.frontend.command;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What Redis does not have. The commands that it has are compared with it, on a cluster. */
class CommandTableTest {
  private static final Bytes KEY = Bytes.of("k");
  private static final Bytes VALUE = Bytes.of("v");

  private final CommandTable table = new CommandTable(false);

  @Test
  void txnTakesEveryKindOfOp() {
    List<Op> ops =
        List.of(
            new Op.Set(KEY, VALUE),
            new Op.Delete(KEY),
            new Op.Add(KEY, -3),
            new Op.Add(KEY, -3, 7),
            new Op.IfEquals(KEY, VALUE),
            new Op.IfAbsent(KEY));
    assertThat(parse("txn t Until 1500 SET k v del k ADD k -3 ADDMIN k -3 7 IFEQ k v IFABSENT k"))
        .isEqualTo(new Call.Concurrent(new Command.RunOnce(Bytes.of("t"), 1_500, ops)));
  }

  @ParameterizedTest
  @CsvSource({
    "t@1700000000000, 1700000000000",
    "@0000000000007, 7",
    "a@1@1700000000000 UNTIL 1800000000000, 1700000000000",
    "t@1700000000000 UNTIL 5, 5",
    "t@170000000000 UNTIL 1800000000000, 1800000000000",
    "t@01700000000000 UNTIL 1800000000000, 1800000000000",
    "t@17000000000x0 UNTIL 1800000000000, 1800000000000",
    "1700000000000 UNTIL 1800000000000, 1800000000000"
  })
  void anIdThatEndsInADateHasNoLaterDeadline(String words, long deadline) {
    var call = (Call.Concurrent) parse("TXN " + words + " DEL k");
    assertThat(((Command.RunOnce) call.command()).deadlineMillis()).isEqualTo(deadline);
  }

  @ParameterizedTest
  @ValueSource(strings = {"TXN  DEL k", "TXN.STATUS "})
  void anEmptyIdIsAnError(String line) {
    assertThat(parse(line).toString()).contains("ERR the id is empty");
  }

  @Test
  void theLatestDeadlineIsNotTakenForNone() {
    var call = (Call.Concurrent) parse("TXN t UNTIL " + Long.MAX_VALUE + " DEL k");
    assertThat(((Command.RunOnce) call.command()).untilMillis())
        .isEqualTo(Command.RunOnce.NO_DEADLINE - 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TXN t UNTIL soon DEL k",
        "TXN t UNTIL 1200",
        "TXN t ADD k",
        "TXN t ADD k 1.5",
        "TXN t STRLEN k",
        "TXN t DEL k UNTIL 1200",
        "SET k v EX 0",
        "FLUSHALL"
      })
  void aBadCommandIsAnError(String command) {
    assertThat(parse(command)).isInstanceOf(Call.Failing.class);
  }

  @Test
  void aKeyOrAnIdMayHaveAKibibyte() {
    for (String form : List.of("GET %", "WATCH %", "TXN % DEL k", "TXN t DEL %", "TXN.STATUS %")) {
      Class<?> refused = form.startsWith("WATCH") ? Call.RefusedWatch.class : Call.Refused.class;
      assertThat(parse(form.replace("%", "k".repeat(1_024))))
          .isNotInstanceOfAny(Call.Refused.class, Call.RefusedWatch.class);
      assertThat(parse(form.replace("%", "k".repeat(1_025)))).isInstanceOf(refused);
    }
  }

  @Test
  void aCommandMayHaveAThousandDifferentKeys() {
    String thousand =
        IntStream.range(0, 1_000).mapToObj(key -> " " + key).collect(Collectors.joining());
    assertThat(parse("MGET" + thousand + thousand)).isInstanceOf(Call.Data.class);
    assertThat(parse("MGET k" + thousand)).isInstanceOf(Call.Refused.class);
  }

  @Test
  void aCommandMayHaveEightMebibytes() {
    String pair = " k " + "v".repeat((1 << 20) - 1);
    assertThat(parse("MSET" + pair.repeat(8))).isInstanceOf(Call.Data.class);
    assertThat(parse("MSET" + pair.repeat(8) + " k v")).isInstanceOf(Call.Refused.class);
  }

  @Test
  void anyWordsParseToSomething() {
    var names = (RespReply.Array) ((Call.Local) parse("COMMAND LIST")).reply();
    List<String> arguments =
        List.of(
            "",
            "0",
            "3",
            "-9223372036854775808",
            "until",
            "addmin",
            "get",
            "nx",
            "count",
            "match",
            "auth",
            "setname",
            "setinfo",
            "info",
            "\u00ff");
    var random = new Random(1);
    for (RespReply name : names.items()) {
      for (int round = 0; round < 5_000; round++) {
        var words = new ArrayList<>(List.of(((RespReply.Bulk) name).bytes()));
        random
            .ints(random.nextInt(7), 0, arguments.size())
            .forEach(index -> words.add(Bytes.of(arguments.get(index))));
        assertThat(table.parse(words)).isNotNull();
      }
    }
  }

  @Test
  void aPatternOfManyStarsEnds() {
    var glob = new Glob(Bytes.of("a*".repeat(500) + "b"));
    assertThat(glob.matches(Bytes.of("a".repeat(1_024)))).isFalse();
  }

  private ParsedRequest parse(String command) {
    return table.parse(Stream.of(command.split(" ", -1)).map(Bytes::of).toList());
  }
}
