package dev.piecewise.store.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.coordinator.ClientShare;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No library's timer fires on a pipeline of which a write has run. B247 and B249. */
class ClientTimerTest {
  private static final String WRITE = "*3\r\n$6\r\nMSETNX\r\n$1\r\na\r\n$1\r\n1\r\n";
  private static final String WRITES = "MSETNX a 1\r\n".repeat(1_000);
  private static final String LARGE_WRITE = "MSETNX a " + "v".repeat(1_000) + "\r\n";

  private final VirtualClient client = new VirtualClient();

  @ParameterizedTest
  @ValueSource(
      strings = {"PING; PING", "SELECT 0; PING; PING", "CLIENT SETINFO LIB-NAME go-redis(,go1.24)"})
  void aPipelineThatIsTimedAsAWholeEndsInTime(String opening) {
    open(opening);
    client.sendBytes(WRITES);
    commitTenASecondFor(2_500);

    assertThat(client.replies).hasSize(1_000);
    assertThat(client.replies.subList(0, 20)).containsOnly(":1");
    assertThat(client.replies.getLast()).startsWith("-REFUSED");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 0",
        "PING", // B346.
        "PING; CLIENT SETINFO LIB-NAME Lettuce",
        "CLIENT SETINFO LIB-NAME jedis; PING",
        "CLIENT SETINFO LIB-NAME jedis; PING; PING",
        "CLIENT SETINFO LIB-NAME redis-py"
      })
  void anyOtherIsNotRefusedForItsLength(String opening) {
    open(opening);
    client.sendBytes(WRITES);
    commitTenASecondFor(100_000);

    assertThat(client.replies).hasSize(1_000).containsOnly(":1");
  }

  /** B247 and B486. Its asyncio client gives the whole write 5 s, however fast the node works. */
  @ParameterizedTest
  @ValueSource(ints = {1, 1_000})
  void aClientThatTimesItsWriteIsNotLeftBlockedInIt(int commitsInATenthOfASecond) {
    open("CLIENT SETINFO LIB-NAME redis-py");
    assertThat(writeUntilBlocked())
        .as("nearly half of the clients' memory")
        .isBetween(24L << 20, 32L << 20);

    while (client.channel.isOpen()) {
      commit(commitsInATenthOfASecond);
      client.pass(100);
      writeUntilBlocked();
      assertThat(client.nowMillis).as("half of its time").isLessThan(2_500);
    }
    assertThat(client.replies).startsWith(":1");
    assertThat(client.replies.getLast()).startsWith("INDOUBT");
  }

  @Test
  void oneWhoseWriteHasEndedIsServedOnAFullNode() {
    open("CLIENT SETINFO LIB-NAME redis-py");
    long commands = writeUntilBlocked() / LARGE_WRITE.length();
    commitTenASecondFor(4_000);
    commit(Integer.MAX_VALUE);

    assertThat(client.replies).hasSize((int) commands).containsOnly(":1");
  }

  @Test
  void andEachPipelineHasItsOwnTime() {
    open("CLIENT SETINFO LIB-NAME redis-py");
    for (int pipeline = 0; pipeline < 2; pipeline++) {
      assertThat(writeUntilBlocked()).isLessThan(33 << 20);
      commit(Integer.MAX_VALUE);
      client.pass(2_000);
    }
    assertThat(client.replies).containsOnly(":1");
  }

  @Test
  void theDeadlinesOfAPipelineThatIsTimedAsAWholeUnblockItsWrite() {
    open("CLIENT SETINFO LIB-NAME go-redis");
    client.sendBytes(WRITE);
    assertThat(client.open).as("it has begun").hasSize(1);
    long commands = 1 + writeUntilBlocked() / LARGE_WRITE.length();
    commitTenASecondFor(2_500);

    assertThat(client.replies).hasSize((int) commands);
  }

  /** B345. */
  @Test
  void aFewLargeValuesAreNotTakenForManyCommands() {
    open("PING; PING");
    String large = "*3\r\n$6\r\nMSETNX\r\n$1\r\na\r\n$100000\r\n" + "v".repeat(100_000) + "\r\n";
    for (int sent = 0; sent < 300; sent++) {
      client.sendBytes(large);
    }
    client.pass(1_000);
    while (!client.open.isEmpty()) {
      client.answer(client.open.getFirst(), new CommandResult.Committed(List.of()));
    }

    assertThat(client.replies).hasSize(300).containsOnly(":1");
  }

  /** B355. Redisson may need 1.5 s to read so many. */
  @Test
  void refusalsComeInTimeForTheClientToReadThem() {
    open("PING; PING");
    for (int read = 0; read < 50; read++) {
      client.sendBytes("*3\r\n$6\r\nMSETNX\r\n$1\r\na\r\n$1\r\n1\r\n".repeat(1_000));
    }
    while (client.nowMillis < 1_500) {
      for (int commit = 0; commit < 100 && !client.open.isEmpty(); commit++) {
        client.answer(client.open.getFirst(), new CommandResult.Committed(List.of()));
      }
      client.pass(10);
    }

    assertThat(client.replies.size()).as("at most 0.75 s of reading is left").isGreaterThan(25_000);
  }

  /** B355. Its refusals may outlast the timer, and then it is sent again. */
  @Test
  void noneOfAPipelineRunsIfItIsTooLongToRefuseInTime() {
    open("PING; PING");
    for (int read = 0; read < 100; read++) {
      client.sendBytes(WRITE.repeat(1_000));
      assertThat(client.open).isEmpty();
      client.pass(10);
    }
    while (client.replies.size() < 100_000) {
      assertThat(client.open).isEmpty();
      client.pass(10);
    }
    assertThat(client.replies).allMatch(reply -> reply.startsWith("-REFUSED"));

    client.sendBytes(WRITE.repeat(30));
    assertThat(client.open).as("a short one begins at once").hasSize(1);
  }

  @Test
  void norOfOneWhoseEndDoesNotCome() {
    open("PING; PING");
    client.sendBytes(WRITE + WRITE.substring(0, 10));
    assertThat(client.open).isEmpty();
    client.pass(1_600);
    assertThat(client.replies).hasSize(1);
    client.sendBytes(WRITE.substring(10));

    assertThat(client.replies).hasSize(2).allMatch(reply -> reply.startsWith("-REFUSED"));
  }

  /** B355. Redisson's threads may share a connection, which is then never silent. */
  @Test
  void aSteadyStreamBehindABacklogIsServed() {
    open("PING; PING");
    client.sendBytes(WRITE.repeat(300));
    for (int sent = 0; sent < 200; sent++) {
      client.sendBytes(WRITE);
      client.pass(10);
      while (!client.open.isEmpty()) {
        client.answer(client.open.getFirst(), new CommandResult.Committed(List.of()));
      }
    }

    assertThat(client.replies).hasSize(500).containsOnly(":1");
  }

  @Test
  void aLongPipelineThatTricklesInIsNotTakenForAStream() {
    open("PING; PING");
    client.sendBytes(WRITE.repeat(1_000));
    String rest = WRITE.repeat(2_000);
    for (int from = 0; from < 50_000; from += 500) {
      client.sendBytes(rest.substring(from, from + 500));
      client.pass(10);
      assertThat(client.open).isEmpty();
    }
  }

  /** B249. Each write takes 1.4 s, so none of them fails by itself. */
  @Test
  void behindARequestThatIsShedAllRepliesComeWithinThreeSeconds() {
    client.share = new ClientShare(1, true);
    client.send("MSETNX a 1; GET a; MSETNX a 1; MSETNX a 1; MSETNX a 1");
    client.pass(1_400);
    client.answer(client.open.getFirst(), new CommandResult.Committed(List.of()));
    client.pass(1_400);

    assertThat(client.replies).hasSize(5).startsWith(":1");
  }

  /** B380. A few dozen clients that each held 32 MiB would be closed, and send all again. */
  @Test
  void onACrowdedNodeALibrarysCommandsWaitUntilItHasTakenItsReplies() {
    open("CLIENT SETINFO LIB-NAME redis-py");
    var unsent = client.holdReplies();
    var value = new OpResult.Value(Optional.of(Bytes.of("v".repeat(100_000))));
    client.sendBytes("GET a\r\n".repeat(400));
    while (!client.open.isEmpty()) {
      client.answer(client.open.getFirst(), new CommandResult.Committed(List.of(value)));
    }
    assertThat(client.replies.size()).as("about an eighth of 64 MiB").isLessThan(100);

    while (!unsent.isEmpty()) {
      var _ = unsent.remove().setSuccess();
      client.pass(10);
      while (!client.open.isEmpty()) {
        client.answer(client.open.getFirst(), new CommandResult.Committed(List.of(value)));
      }
    }
    assertThat(client.replies.size()).isEqualTo(400);
  }

  private void open(String opening) {
    client.send(opening);
    client.replies.clear();
  }

  private long writeUntilBlocked() {
    String piece = LARGE_WRITE.repeat(64);
    long sent = 0;
    for (;
        client.channel.isOpen() && client.channel.config().isAutoRead();
        sent += piece.length()) {
      client.sendBytes(piece);
    }
    return sent;
  }

  private void commit(int most) {
    for (int done = 0; done < most && !client.open.isEmpty(); done++) {
      client.answer(client.open.getFirst(), new CommandResult.Committed(List.of()));
    }
  }

  private void commitTenASecondFor(long millis) {
    while (client.nowMillis < millis) {
      if (!client.open.isEmpty()) {
        client.answer(client.open.getFirst(), new CommandResult.Committed(List.of()));
      }
      client.pass(100);
    }
  }
}
