package dev.piecewise.store.server.acl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.UserList;
import dev.piecewise.store.server.command.AclRequest;
import dev.piecewise.store.server.command.Call;
import dev.piecewise.store.server.command.CommandTable;
import dev.piecewise.store.server.command.ParsedRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** B378. On NOAUTH, redis-py logs in again and resends its whole pipeline. */
class LoginRenewalTest {
  private final CommandTable table = new CommandTable(true);
  private final AccessControl control =
      new AccessControl(_ -> false, ClusterSecret.draw(), true, _ -> new CompletableFuture<>());
  private final ClientAccess client = new ClientAccess(control);
  private UserList users = UserList.NONE;

  @Test
  void redisPyIsToldNoauthOnlyIfItsPasswordNoLongerLogsIn() {
    setUser("app on >pw ~* +@all");
    send("auth app pw");
    send("client setinfo lib-name redis-py");

    setUser("app reset on >pw ~a +@all");
    assertThat(send("incr a")).isNotInstanceOf(Call.Refused.class);
    assertThat(send("incr b").toString()).contains("NOPERM");

    for (String rules : List.of("off", "reset on >other ~* +@all")) {
      setUser("app " + rules);
      assertThat(send("incr a").toString()).as(rules).contains("NOAUTH");
    }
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
