package dev.piecewise.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.log.Log;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator looks at a replica that has no leader, and later orders it to restart its log. */
class LateOrderTest {
  private final DrivenGroup group = new DrivenGroup();
  private final DrivenGroup.Node chosen = group.node(0);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itIsObeyedIfNothingHasHappened(boolean salvage) {
    chosen.take(look(salvage));

    assertThat(chosen.status().forcing()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itIsVoidIfTheLogHasServedSince(boolean salvage) {
    Log.Request order = look(salvage);
    recover();
    group.leader().orElseThrow().propose("later", 1);
    group.run();
    isolate();

    chosen.take(order);

    assertThat(chosen.status().forcing()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anElectionAloneVoidsAnyButASalvage(boolean salvage) {
    Log.Request order = look(salvage);
    recover();
    isolate();

    chosen.take(order);

    assertThat(chosen.status().forcing()).isEqualTo(salvage);
  }

  private Log.Request look(boolean salvage) {
    isolate();
    return new Log.ForceIfUnchanged(
        chosen.status().term(),
        chosen.status().stored(),
        new Log.ForceRestart(List.of(0), 0, salvage));
  }

  private void isolate() {
    chosen.cutOff = true;
    chosen.boot();
  }

  private void recover() {
    chosen.cutOff = false;
    group.restartAll();
  }
}
