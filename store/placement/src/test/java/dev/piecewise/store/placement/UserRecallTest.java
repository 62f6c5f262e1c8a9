package dev.piecewise.store.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.UserList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** B356. A recovery has cut a deletion off the directory's log, and the node has kept it. */
class UserRecallTest {
  private final DrivenDirectory directory = new DrivenDirectory(3, List.of(List.of(0, 1, 2)));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChangeThatComesBeforeTheRecallRevivesNobody(boolean witnessesHang) {
    directory.recall(UserList.NONE);
    directory.ask(new TopologyChange.SetUser("loans", List.of("on")));
    UserList kept = users().without(List.of("loans"), directory.topology().epoch() + 1);
    directory.witnessesHang = witnessesHang;
    directory.elect();
    directory.pass(1);

    for (String rule : List.of("on", "off", "on")) {
      directory.ask(new TopologyChange.SetUser("cards", List.of(rule)));
    }
    directory.recall(kept);
    directory.witnessesHang = false;
    directory.pass(2);
    directory.recall(kept);
    directory.ask(new TopologyChange.SetUser("cards", List.of("off")));
    directory.pass(2);

    assertThat(users().find("cards")).isPresent();
    assertThat(users().find("loans")).isEmpty();
  }

  private UserList users() {
    return directory.topology().users().orElseThrow();
  }
}
