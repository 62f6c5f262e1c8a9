package dev.piecewise.store.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.store.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** B290. Shard 0 answers probes, and every write to it waits for its key. */
class FairAdmissionTest {
  private final Rig rig = new Rig(ShardMap.even(List.of(List.of(0, 1, 2), List.of(3, 4, 5))));
  private final Map<Integer, List<Shard.Voted>> votesAt = new HashMap<>();
  private int nowMillis;

  @ParameterizedTest
  @ValueSource(strings = {"other", "loader"})
  void aPipelineThatWaitsForAHotKeyKeepsOutNoClientsOldestRequest(String client) {
    for (int tag = 1; tag <= 2_000; tag++) {
      add("loader", tag, "b");
    }
    pass(1_300);
    rig.sent.clear();

    add("loader", 2_001, "a");
    pass(120);
    assertThat(rig.nodesSent(Shard.Request.class)).as("the window is full").doesNotContain(3);

    add(client, 0, "a");
    add(client, 2_002, "a");
    pass(20);
    assertThat(rig.nodesSent(Shard.Request.class)).containsOnlyOnce(3);
  }

  /** B289. */
  @Test
  void clientsThatWaitForAHeldKeyDoNotKeepOutAFreeKeyOfItsShard() {
    for (int client = 0; client < 60; client++) {
      add("client " + client, 0, "b");
    }
    pass(500);
    rig.sent.clear();

    add("other", 0, "{b}free");
    pass(250);

    assertThat(rig.sent(Shard.Prepare.class))
        .map(prepare -> prepare.part().ops().getFirst().key().utf8())
        .contains("{b}free");
  }

  /** B2011. Each of the pipeline's requests needs both shards, and waits in the queue of one. */
  @Test
  void aPipelineThatComesThroughAnotherShardsQueueDoesNotKeepThisOneStill() {
    var both = new Command.Run(List.of(new Op.Add(Bytes.of("a"), 1), new Op.Add(Bytes.of("b"), 1)));
    for (int tag = 0; tag < 6_000; tag++) {
      rig.tell(new Store.Request(Store.CLIENT.at(9, "loader"), tag, both, true, Rig.FAR_OFF));
    }
    voteWithShardZeroBehind(400);
    add("other", 0, "{b}free");

    assertThat(voteWithShardZeroBehind(200)).contains("{b}free");
  }

  /** Shard 1 votes after 25 ms, and shard 0 after 90. Returns the first keys of the parts. */
  private List<String> voteWithShardZeroBehind(int millis) {
    var keys = new ArrayList<String>();
    for (int end = nowMillis + millis; nowMillis < end; nowMillis++) {
      for (Shard.Prepare prepare : rig.sent(Shard.Prepare.class)) {
        keys.add(prepare.part().ops().getFirst().key().utf8());
        var yes = new Vote.Yes(List.of(OpResult.DONE));
        votesAt
            .computeIfAbsent(
                nowMillis + (keys.getLast().equals("a") ? 25 : 90), _ -> new ArrayList<>())
            .add(new Shard.Voted(prepare.attempt(), prepare.part().slot(), yes, Rig.POSITION));
      }
      rig.sent.clear();
      votesAt.getOrDefault(nowMillis, List.of()).forEach(rig::tell);
      pass(1);
    }
    return keys;
  }

  @Test
  void aCrowdOfClientsIsStillHeldToTheWindow() {
    var wide = new Rig(ShardMap.even(IntStream.range(0, 64).mapToObj(List::of).toList()));
    for (int client = 0; client < 2_000; client++) {
      wide.tell(request("client " + client, 0, "key " + client));
    }
    wide.pass(20);

    assertThat(wide.coordinator.openRequests()).isEqualTo(Rig.SETTINGS.admission().window());
  }

  private void pass(int millis) {
    for (int each = 0; each < millis; each++) {
      rig.pass(1);
      rig.tell(new Shard.Leader(0, 0, 0));
    }
  }

  private void add(String client, long tag, String key) {
    rig.tell(request(client, tag, key));
  }

  private static Store.Request request(String client, long tag, String key) {
    var command = new Command.Run(List.of(new Op.Add(Bytes.of(key), 1)));
    return new Store.Request(Store.CLIENT.at(9, client), tag, command, true, Rig.FAR_OFF);
  }
}
