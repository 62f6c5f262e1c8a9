package dev.piecewise.store.frontend.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.OpFailure;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.contracts.store.model.SerialStore;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.command.CommandTable;
import dev.piecewise.store.frontend.command.ErrorReplies;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An EXEC judges each command by what the commands before it have left. */
class ExecRepliesTest {
  private static final String HOLD = "SET {a}h 5 RETURNAT {a}h 9000000000000 {a}";
  private static final RespReply ZERO = new RespReply.Count(0);
  private static final RespReply ONE = new RespReply.Count(1);

  private final CommandTable commands = new CommandTable(false);
  private final SerialStore store = new SerialStore(Map.of());
  private final List<Op> watched = new ArrayList<>();
  private int requests;

  /** B2091. */
  @ParameterizedTest
  @ValueSource(strings = {"PERSIST {a}h", "SET {a}h 5"})
  void aKeyThatIsNoLongerAHoldIsRenamed(String change) {
    commit(HOLD);
    assertThat(exec(change + "; RENAME {a}h kept")).isInstanceOf(RespReply.Array.class);
    assertThat(exec("GET kept; TTL kept; EXISTS {a}h"))
        .isEqualTo(RespReply.array(RespReply.bulk("5"), new RespReply.Count(-1), ZERO));
  }

  @Test
  void aHoldMayBeTheTargetThatIsDeletedFirst() {
    commit(HOLD + " SET k 1");
    assertThat(exec("DELIFEQ {a}h 5; RENAMENX k {a}h")).isEqualTo(RespReply.array(ONE, ONE));
  }

  @ParameterizedTest
  @ValueSource(strings = {"RENAME %1$s new", "RENAME %1$s %1$s", "RENAMENX %1$s k"})
  void neitherAHoldNorAStreamIsRenamed(String rename) {
    commit(HOLD + " SET k 1 XADD {a}s {a} text");
    assertThat(exec(rename.formatted("{a}h"))).isEqualTo(aborted(OpFailure.IS_A_HOLD));
    assertThat(exec(rename.formatted("{a}s"))).isEqualTo(aborted(OpFailure.WRONG_TYPE));
    assertThat(exec("EXISTS {a}h {a}s new")).isEqualTo(RespReply.array(new RespReply.Count(2)));
  }

  /** B2100. */
  @Test
  void aRenameDoesNotReplaceAHold() {
    commit(HOLD + " SET k 1");
    assertThat(exec("RENAME k {a}h")).isEqualTo(aborted(OpFailure.IS_A_HOLD));
    assertThat(exec("RENAMENX k {a}h")).isEqualTo(RespReply.array(ZERO));
    assertThat(exec("PERSIST {a}h; RENAME k {a}h")).isEqualTo(RespReply.array(ONE, RespReply.OK));
  }

  @Test
  void aVoidedHoldIsNotRenamed() {
    commit(HOLD);
    assertThat(exec("EXPIRE {a}h 0; RENAME {a}h new")).isEqualTo(aborted(OpFailure.IS_A_HOLD));
  }

  @Test
  void anEarlierCommandFailsBeforeTheRenameOfAHold() {
    commit(HOLD + " SET k text");
    assertThat(exec("INCR k; RENAME {a}h new")).isEqualTo(aborted(OpFailure.NOT_AN_INTEGER));
  }

  @ParameterizedTest
  @ValueSource(strings = {HOLD, "XADD {a}h {a} text"})
  void aTouchedWatchComesBeforeTheTypeOfASource(String touch) {
    watched.add(new Op.IfVersion(Bytes.of("{a}h"), 0));
    commit(touch);
    assertThat(exec("RENAME {a}h new")).isEqualTo(RespReply.Null.ARRAY);
  }

  @Test
  void aTouchedWatchComesBeforeTheSizeOfTheSources() {
    String renames = forEach(9, "RENAME k%1$d new%1$d");
    storeLargeValues(9);
    watched.add(new Op.IfVersion(Bytes.of("w"), 0));
    assertThat(exec(renames)).isEqualTo(aborted(OpFailure.TOO_LONG));
    commit("SET w 1");
    assertThat(exec(renames)).isEqualTo(RespReply.Null.ARRAY);
  }

  /** B2092. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELIFEQ k%1$d me",
        "EXPIRE k%1$d 0",
        "EXPIRE k%1$d 0 NX",
        "SET k%1$d x EX 9; PEXPIRE k%1$d -1 XX",
        "SET k%1$d x; DELIFEQ k%1$d x"
      })
  void msetnxsBehindAnyKindOfDeletionTakeOnlyAFewRequests(String deletion) {
    exec(forEach(100, "MSET k%1$d me busy%1$d me"));
    RespReply reply =
        exec(forEach(100, "MSETNX busy%1$d x") + forEach(100, deletion + "; MSETNX k%1$d mine"));
    assertThat(reply).isInstanceOf(RespReply.Array.class);
    assertThat(requests).isLessThanOrEqualTo(6);
    assertThat(exec("GET k99; GET busy99"))
        .isEqualTo(RespReply.array(RespReply.bulk("mine"), RespReply.bulk("me")));
  }

  @Test
  void guessesThatAReadGetsWrongAreCorrectedForGood() {
    exec(forEach(30, "MSET k%1$d m busy%1$d me"));
    String deletion = "APPEND k%1$d e; DELIFEQ k%1$d me; ";
    RespReply reply =
        exec(
            forEach(4, "MSETNX busy%1$d x")
                + forEach(30, deletion + "MSETNX k%1$d x busy%1$d x; MSETNX k%1$d mine"));
    assertThat(reply).isInstanceOf(RespReply.Array.class);
    assertThat(exec("GET k29")).isEqualTo(RespReply.array(RespReply.bulk("mine")));
  }

  @Test
  void valuesThatAreTooLargeToReadAreGuessedAt() {
    storeLargeValues(9);
    RespReply reply = exec(forEach(9, "DELIFEQ k%1$d me; MSETNX k%1$d x"));
    assertThat(((RespReply.Array) reply).items()).hasSize(18).containsOnly(ZERO);
  }

  private void storeLargeValues(int count) {
    Bytes value = Bytes.wrap(new byte[OpEvaluator.MAX_VALUE_BYTES]);
    for (int index = 0; index < count; index++) {
      store.run(List.of(new Op.Set(Bytes.of("k" + index), value)));
    }
  }

  private static String forEach(int count, String format) {
    var text = new StringBuilder();
    for (int index = 0; index < count; index++) {
      text.append(format.formatted(index)).append("; ");
    }
    return text.toString();
  }

  private static RespReply aborted(OpFailure why) {
    return ErrorReplies.aborted(ErrorReplies.of(why));
  }

  private void commit(String ops) {
    var transaction = (Command.RunOnce) ((Call.Concurrent) parse("TXN t " + ops)).command();
    assertThat(store.run(transaction.ops())).isInstanceOf(CommandResult.Committed.class);
  }

  private RespReply exec(String queued) {
    var job = new ExecJob(watched, Stream.of(queued.split("; ")).map(this::parse).toList(), 0);
    List<RespReply> replies = List.of();
    for (requests = 0; replies.isEmpty(); requests++) {
      assertThat(requests).isLessThan(1_000);
      replies = job.take(store.run(((Command.Run) job.request()).ops()));
    }
    return replies.getFirst();
  }

  private Call parse(String command) {
    return (Call) commands.parse(Stream.of(command.split(" ")).map(Bytes::of).toList());
  }
}
