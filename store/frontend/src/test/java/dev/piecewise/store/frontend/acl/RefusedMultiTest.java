package dev.piecewise.store.frontend.acl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.UserList;
import dev.piecewise.store.frontend.command.AclRequest;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.command.CommandTable;
import dev.piecewise.store.frontend.command.ParsedRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** B403. Rights that return amid a transaction do not let its rest run. */
class RefusedMultiTest {
  private final CommandTable table = new CommandTable(true);
  private final AccessControl control =
      new AccessControl(_ -> false, false, _ -> new CompletableFuture<>());
  private final ClientAccess client = new ClientAccess(control);
  private UserList users = UserList.NONE;

  @Test
  void aLoginThatHasEndedStaysSo() {
    setUser("app on >pw ~* +@all");
    send("auth app pw");
    send("client setinfo lib-name redis-py");
    setUser("app off");
    send("multi");
    setUser("app on");

    assertThat(send("incr a").toString()).contains("NOAUTH");
    send("auth app pw");
    assertThat(send("incr a")).isInstanceOf(Call.Data.class);
  }

  @ParameterizedTest
  @CsvSource({"off, on, exec", "-multi, +multi, discard"})
  void writesAreRefusedUntilTheTransactionEnds(String before, String after, String end) {
    setUser("default " + before);
    assertThat(send("multi")).isInstanceOf(Call.Refused.class);
    setUser("default " + after);

    assertThat(send("incr a")).isInstanceOf(Call.Refused.class);
    send(end);
    assertThat(send("incr a")).isInstanceOf(Call.Data.class);
  }

  private void setUser(String rules) {
    var report = (ParsedRequest.Report) table.parse(words("acl setuser " + rules));
    var set = (TopologyChange.SetUser) ((AclRequest.Change) report.request()).change();
    users = users.with(set.name(), set.rules(), users.epoch() + 1);
    control.learn(users, true);
  }

  private ParsedRequest send(String command) {
    return client.screen(words(command), table.parse(words(command)), false).request();
  }

  private static List<Bytes> words(String command) {
    return Stream.of(command.split(" ", -1)).map(Bytes::of).toList();
  }
}
