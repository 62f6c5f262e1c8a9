package dev.piecewise.store.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.node.ClusterConfig.Member;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** B2012 and B2013. The cluster was founded on the hosts a, b and c. */
class NodeListTest {
  private static final Topology FOUNDED = described("a", "b", "c").foundingTopology();

  @Test
  void aCopyListsNoNodesUntilItsDirectoryHasItsAddresses() {
    var list = new NodeList(described("x", "y", "z"), ConfigSource.OPERATOR, 0);

    list.learn(FOUNDED);
    assertThat(list.addresses(true)).isEmpty();

    list.learn(with(FOUNDED, 0, "x"));
    assertThat(list.addresses(true)).containsExactly("x:1", "y:1", "z:1");
  }

  @Test
  void norDoesItEverListANodeThatHadJoinedOrMovedInItsOriginal() {
    Topology copied = with(with(FOUNDED, 1, "d"), 3, "e");
    var list = new NodeList(described("x", "y", "z"), ConfigSource.OPERATOR, 0);
    list.learn(copied);

    list.learn(with(copied, 0, "x"));
    assertThat(list.addresses(true)).containsExactly("x:1", "y:1", "z:1");

    list.learn(with(with(with(copied, 0, "x"), 1, "v"), 3, "w"));
    assertThat(list.addresses(true)).containsExactly("x:1", "v:1", "z:1", "w:1");
  }

  @Test
  void aNodeOfACopyThatHasKeptItsAddressListsTheCopy() {
    var list = new NodeList(described("x", "y", "c"), ConfigSource.OPERATOR, 2);

    list.learn(with(FOUNDED, 1, "d"));

    assertThat(list.addresses(false)).containsExactly("x:1", "y:1", "c:1");
  }

  @Test
  void otherwiseALoggedAddressCountsForMoreThanTheDescription() {
    var restarted = new NodeList(described("a", "b", "c"), ConfigSource.OPERATOR, 0);
    restarted.learn(with(FOUNDED, 1, "y"));
    assertThat(restarted.addresses(true)).containsExactly("a:1", "y:1", "c:1");

    var joined = new NodeList(described("a", "b", "c"), ConfigSource.JOIN, 2);
    joined.learn(with(with(FOUNDED, 0, "x"), 1, "y"));
    assertThat(joined.addresses(true)).containsExactly("x:1", "y:1", "c:1");
  }

  /** B2156. */
  @Test
  void alsoOnceMostOthersHaveMovedOneByOne() {
    var list = new NodeList(described("a", "b", "c"), ConfigSource.OPERATOR, 0);

    list.learn(with(with(FOUNDED, 1, "y"), 2, "z"));

    assertThat(list.addresses(true)).containsExactly("a:1", "y:1", "z:1");
  }

  private static Topology with(Topology topology, int node, String host) {
    long epoch = topology.epoch() + 1;
    var entry = new ClusterMember(node, epoch, on(host).addresses(), ClusterMember.Role.HOLDER);
    return topology.with(new Topology(epoch, List.of(entry), List.of()));
  }

  private static ClusterConfig described(String... hosts) {
    return new ClusterConfig("books", 1, Stream.of(hosts).map(NodeListTest::on).toList(), null);
  }

  private static Member on(String host) {
    return new Member(new Address(host, 1), new Address(host, 2), false);
  }
}
