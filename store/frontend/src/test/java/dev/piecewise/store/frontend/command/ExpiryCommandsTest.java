package dev.piecewise.store.frontend.command;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Expiry;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What no comparison with Redis 7 can show: times to live, Valkey's commands, and the ops. */
class ExpiryCommandsTest {
  private static final long NOW = 1_800_000_000_000L;

  private final Map<Bytes, VersionedValue> cells = new HashMap<>();
  private Optional<ClusterTime> time = ClusterTime.at(NOW);
  private final CommandTable table = new CommandTable(false, Optional::empty, () -> time);

  @Test
  void aTimeToLiveCountsFromTheClustersTime() {
    for (String set :
        List.of("SET k v EX 5", "SET k v PX 5000", "SETEX k 5 v", "PSETEX k 5000 v")) {
      run(set);
      assertThat(run("PEXPIRETIME k")).as(set).isEqualTo(new RespReply.Count(NOW + 5_000));
    }
    time = ClusterTime.at(NOW + 1_500);
    assertThat(run("PTTL k")).isEqualTo(new RespReply.Count(3_500));
    assertThat(parse("TIME"))
        .isEqualTo(
            new Call.Local(
                RespReply.array(RespReply.bulk("1800000001"), RespReply.bulk("500000"))));
    assertThat(run("TTL k")).isEqualTo(new RespReply.Count(4));
    run("EXPIRE k 9");
    assertThat(run("PEXPIRETIME k")).isEqualTo(new RespReply.Count(NOW + 10_500));
  }

  @Test
  void whileClocksDisagreeNoKeyEndsByTheFasterOrCountsFromTheSlower() {
    time = Optional.of(new ClusterTime(NOW, NOW + 9_000));
    run("SET k v PXAT " + (NOW + 1));
    assertThat(run("PEXPIRETIME k")).isEqualTo(new RespReply.Count(NOW + 1));
    run("PEXPIRE k 1");
    assertThat(run("PEXPIRETIME k")).isEqualTo(new RespReply.Count(NOW + 9_001));
  }

  @Test
  void aNodeThatCannotTellTheTimeRefusesOnlyWhatNeedsIt() {
    time = Optional.empty();
    assertThat(parse("SET k v EX 5"))
        .isInstanceOf(Call.Refused.class)
        .asString()
        .contains("REFUSED");
    assertThat(parse("TXN t EXPIREAT k " + NOW)).isInstanceOf(Call.Concurrent.class);
    assertThat(run("SET k v")).isEqualTo(RespReply.OK);
  }

  @Test
  void onlyItsHolderRenewsOrReleasesALease() {
    assertThat(run("SET lease me NX PX 100")).isEqualTo(RespReply.OK);
    assertThat(run("SET lease you IFEQ you PX 900")).isEqualTo(RespReply.Null.BULK);
    assertThat(run("DELIFEQ lease you")).isEqualTo(new RespReply.Count(0));
    assertThat(run("SET lease me IFEQ me PX 500")).isEqualTo(RespReply.OK);
    assertThat(run("PTTL lease")).isEqualTo(new RespReply.Count(500));
    assertThat(run("DELIFEQ lease me")).isEqualTo(new RespReply.Count(1));
    assertThat(run("SET lease me IFEQ me")).isEqualTo(RespReply.Null.BULK);
  }

  @Test
  void theLatestTimeIsStillATime() {
    run("SET k v PXAT " + Long.MAX_VALUE);
    assertThat(run("PEXPIRETIME k")).isEqualTo(new RespReply.Count(Expiry.NEVER - 1));
    assertThat(parse("TXN t RETURNAT {a}h " + Long.MAX_VALUE + " {a}"))
        .isInstanceOf(Call.Concurrent.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          TXN t RETURNAT {a}h 1800000000 {a}   | looks like seconds
          TXN t EXPIREAT k 1800000000          | looks like seconds
          TXN t EXPIREAT k -1                  | no negative time
          TXN t RETURNAT {a}h 0 {b}            | need one hash tag
          TXN t RETURNAT {a}h 0 {a} ENTRY s x  | need one hash tag
          TXN t RETURNAT {a}h 0 {a}h           | must be different keys
          TXN t RETURNAT {a}h 0 {a} ENTRY {a} x | must be different keys
          TXN t RETURNAT {a}h 0                | syntax error
          SET k v NX IFEQ w                    | syntax error
          SET k v EX 5 KEEPTTL                 | syntax error
          PEXPIRE k 9223372036854775000        | invalid expire time in 'pexpire'
          """)
  void aMistakeIsNamed(String command, String error) {
    assertThat(((Call.Failing) parse(command)).problem().text()).contains(error);
  }

  private ParsedRequest parse(String command) {
    return table.parse(Stream.of(command.split(" ", -1)).map(Bytes::of).toList());
  }

  private RespReply run(String command) {
    var call = (Call.Data) parse(command);
    var held =
        (OpEvaluator.AllHeld)
            OpEvaluator.run(call.ops(), key -> cells.getOrDefault(key, VersionedValue.ABSENT));
    cells.putAll(held.writes());
    return call.shape().of(held.results());
  }
}
