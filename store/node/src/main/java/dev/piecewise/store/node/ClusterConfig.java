package dev.piecewise.store.node;

import com.fasterxml.jackson.annotation.JsonGetter;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.placement.ClusterMember.Addresses;
import dev.piecewise.store.contracts.placement.ClusterMember.Role;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.store.ShardMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What every node of a cluster is told. The name, the first number of shards and which nodes first
 * held them or only coordinated are fixed at the founding, whatever placement has done since.
 * Addresses, zones and tuning may change between starts, and a node learns of those that have
 * joined even if they are not listed.
 *
 * @param nodes a node's id is its place in this list
 * @param founding null in the description from which a cluster is founded. A node then learns it
 *     from its folder or its peers: see {@link ClusterBootstrap}
 * @param witnesses where to look for them. A founding needs them. Later they are only hints, beside
 *     the addresses that the node has stored
 */
// The reply to PIECEWISE CONFIG has this field, and may be saved as a description.
@JsonIgnoreProperties("fork")
public record ClusterConfig(
    String name,
    int shards,
    List<Member> nodes,
    Tuning tuning,
    @JsonInclude(JsonInclude.Include.NON_NULL) ClusterIdentity founding,
    Connectivity connectivity,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Address> witnesses) {
  /**
   * One node.
   *
   * @param coordinatorOnly it serves clients but holds no shards. That adds room for clients
   *     without moving data; the gain was not measured. It is off since such a node adds no storage
   *     and cannot take over a replica. Turn it on for a machine that should keep no data. No
   *     journal entry covers it
   * @param joined it came after the founding
   * @param removed it has left for good, and is listed only to keep its id taken
   * @param http where it serves metrics and the status page, or null for nowhere
   * @param zone its failure domain, such as a rack, or null if it shares one with no other node
   */
  public record Member(
      Address client,
      Address peer,
      boolean coordinatorOnly,
      boolean joined,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean removed,
      @JsonInclude(JsonInclude.Include.NON_NULL) Address http,
      @JsonInclude(JsonInclude.Include.NON_NULL) String zone) {
    public Member {
      require(
          zone == null || (zone.matches("[^\\p{Cntrl},]{1,64}") && zone.equals(zone.strip())),
          "a zone's name has 1 to 64 characters, with no comma, and no space at either end");
      require(client != null && peer != null, "each node needs a client and a peer address");
    }

    public Member(Address client, Address peer, boolean coordinatorOnly, boolean joined) {
      this(client, peer, coordinatorOnly, joined, false, null, null);
    }

    public Member(Address client, Address peer, boolean coordinatorOnly) {
      this(client, peer, coordinatorOnly, false);
    }

    public Member asJoined() {
      return new Member(client, peer, coordinatorOnly, true, removed, http, zone);
    }

    public Member asRemoved() {
      return new Member(client, peer, coordinatorOnly, joined, true, http, zone);
    }

    public Member withHttp(Address address) {
      return new Member(client, peer, coordinatorOnly, joined, removed, address, zone);
    }

    public Member inZone(String name) {
      return new Member(client, peer, coordinatorOnly, joined, removed, http, name);
    }

    Addresses addresses() {
      return new Addresses(client.toString(), peer.toString(), Optional.ofNullable(zone));
    }
  }

  public ClusterConfig {
    require(name != null && !name.isBlank(), "a cluster needs a name");
    require(name.matches("\\P{Cntrl}{1,100}"), "a name has 100 characters at most, on one line");
    require(nodes == null || nodes.stream().allMatch(Objects::nonNull), "a node cannot be null");
    require(shards >= 1 && shards <= Slots.COUNT, "a cluster has 1 to " + Slots.COUNT + " shards");
    require(
        nodes != null && !founders(nodes).isEmpty(), "a cluster needs a node that holds shards");
    List<Address> peers = nodes.stream().filter(it -> !it.removed()).map(Member::peer).toList();
    require(
        peers.stream().distinct().count() == peers.size(),
        "each node needs a peer address of its own");
    require(
        nodes.stream().dropWhile(node -> !node.joined()).allMatch(Member::joined),
        "the nodes that have joined come after the founders");
    nodes = List.copyOf(nodes);
    witnesses = witnesses == null ? List.of() : requireWitnesses(witnesses);
    tuning = Objects.requireNonNullElse(tuning, Tuning.DEFAULT);
    connectivity = Objects.requireNonNullElse(connectivity, Connectivity.PLAIN);
    require(
        founding != null || zonesOf(nodes).length() <= ZoneLayout.LONGEST,
        "the founders' zones are too many or too mixed: list the nodes zone by zone, in 100 zones"
            + " at most");
    Integer asked = tuning.retentionSeconds();
    if (founding != null && asked != null && asked != founding.retentionSeconds()) {
      throw new IllegalArgumentException(
          "the cluster's retention time was fixed at %d s when it was founded, so it cannot be %d s"
              .formatted(founding.retentionSeconds(), asked));
    }
    if (founding != null && tuning.replicas() != null && tuning.replicas() != founding.replicas()) {
      throw new IllegalArgumentException(
          "the cluster was founded with %d replicas of each shard, so it cannot have %d"
              .formatted(founding.replicas(), tuning.replicas()));
    }
    require(
        tuning.replicas() == null
            || tuning.replicas() == InitialPlacement.REPLICAS
            || founders(nodes).size() >= tuning.replicas(),
        tuning.replicas() + " replicas need as many nodes that hold shards");
  }

  public ClusterConfig(
      String name, int shards, List<Member> nodes, Tuning tuning, ClusterIdentity founding) {
    this(name, shards, nodes, tuning, founding, null, null);
  }

  /** A description that does not name its founding. */
  public ClusterConfig(String name, int shards, List<Member> nodes, Tuning tuning) {
    this(name, shards, nodes, tuning, null);
  }

  public Member node(int id) {
    require(
        id >= 0 && id < nodes.size(),
        "there is no node " + id + ": this cluster's are 0 to " + (nodes.size() - 1));
    return nodes.get(id);
  }

  /** The nodes that have not been removed. */
  public List<Integer> ids() {
    return IntStream.range(0, nodes.size()).filter(id -> !node(id).removed()).boxed().toList();
  }

  /** Of the nodes that have not been removed, by id. */
  public Map<Integer, String> peerAddresses() {
    return ids().stream().collect(Collectors.toMap(id -> id, id -> node(id).peer().toString()));
  }

  /** The nodes that hold shards, or did. */
  public List<Integer> holders() {
    return holders(nodes);
  }

  private static List<Integer> holders(List<Member> nodes) {
    return IntStream.range(0, nodes.size())
        .filter(id -> !nodes.get(id).coordinatorOnly())
        .boxed()
        .toList();
  }

  /** How many replicas each group should have. A node that replaces another adds none. */
  public int replicas() {
    long remaining = holders().stream().filter(id -> !node(id).removed()).count();
    return (int) Math.min(wantedReplicas(), Math.max(founders().size(), remaining));
  }

  /** The same, if there were enough nodes. */
  public int wantedReplicas() {
    return founding != null
        ? founding.replicas()
        : Objects.requireNonNullElse(tuning.replicas(), InitialPlacement.REPLICAS);
  }

  /** See {@link ClusterIdentity#copysets}. */
  int copysets() {
    if (founding != null) {
      return founding.copysets();
    }
    boolean isNeeded =
        wantedReplicas() != InitialPlacement.REPLICAS || Copysets.help(shards, founders().size());
    return isNeeded ? wantedReplicas() : 0;
  }

  private Copysets foundingCopysets() {
    return new Copysets(founders(), foundingZones(), copysets());
  }

  /** The nodes that held the shards at first. */
  public List<Integer> founders() {
    return founders(nodes);
  }

  private static List<Integer> founders(List<Member> nodes) {
    return holders(nodes).stream().filter(id -> !nodes.get(id).joined()).toList();
  }

  /** Where the shards were at the founding. */
  public ShardMap shardMap() {
    return copysets() == 0
        ? InitialPlacement.spread(shards, founders(), foundingZones())
        : ShardMap.even(foundingCopysets().deal(shards));
  }

  /** See {@link ZoneLayout}. */
  String foundingZones() {
    return founding == null ? zonesOf(nodes) : founding.zones();
  }

  private static String zonesOf(List<Member> nodes) {
    return ZoneLayout.of(founders(nodes).stream().map(id -> nodes.get(id).zone()).toList());
  }

  public Topology foundingTopology() {
    return topologyOf(foundingNodes());
  }

  private int foundingNodes() {
    return (int) nodes.stream().filter(node -> !node.joined()).count();
  }

  /** The founding topology, with this many of the nodes. */
  Topology topologyOf(int count) {
    boolean zoned = !foundingZones().equals(ZoneLayout.NONE);
    return Topology.founding(
        IntStream.range(0, count).mapToObj(id -> inTopology(id, zoned)).toList(),
        copysets() == 0
            ? InitialPlacement.directory(founders(), foundingZones())
            : foundingCopysets().deal(1).getFirst(),
        shardMap());
  }

  private dev.piecewise.store.contracts.placement.ClusterMember inTopology(
      int id, boolean foundedInZones) {
    Role role = node(id).coordinatorOnly() ? Role.COORDINATOR_ONLY : Role.HOLDER;
    // A zone that was given later enters the topology when its node reports it.
    Member founded = foundedInZones ? node(id) : node(id).inZone(null);
    return new dev.piecewise.store.contracts.placement.ClusterMember(
        id, ShardMap.FOUNDING, founded.addresses(), role);
  }

  /**
   * With the nodes that have joined or been removed, and the addresses that nodes have given since
   * the founding.
   */
  ClusterConfig updatedBy(Topology topology) {
    var updated = new ArrayList<>(nodes);
    for (var inTopology : topology.since(ShardMap.FOUNDING).members()) {
      boolean listed = inTopology.id() < nodes.size();
      boolean removed = inTopology.role() == Role.REMOVED;
      var member =
          new Member(
              Address.parse(inTopology.addresses().client()),
              Address.parse(inTopology.addresses().peer()),
              removed
                  ? !listed || node(inTopology.id()).coordinatorOnly()
                  : inTopology.role() == Role.COORDINATOR_ONLY,
              !listed || node(inTopology.id()).joined(),
              removed || (listed && node(inTopology.id()).removed()),
              listed ? node(inTopology.id()).http() : null,
              inTopology.addresses().zone().orElse(null));
      if (listed) {
        updated.set(inTopology.id(), member);
      } else {
        updated.add(member);
      }
    }
    return withNodesApart(updated);
  }

  /**
   * A machine may take the address of one that is dead and not yet removed. The later of two such
   * nodes is listed at an address that leads nowhere, so that an operator can still remove either.
   */
  private ClusterConfig withNodesApart(List<Member> all) {
    var taken = new HashSet<Address>();
    var apart = new ArrayList<Member>();
    for (Member it : all) {
      var nowhere = new Address("taken-from-node-" + apart.size() + ".invalid", it.peer().port());
      apart.add(
          it.removed() || taken.add(it.peer())
              ? it
              : new Member(it.client(), nowhere, it.coordinatorOnly(), it.joined())
                  .inZone(it.zone()));
    }
    return withNodes(apart);
  }

  /** With those nodes marked as removed that are so in another description of this cluster. */
  private ClusterConfig withRemovalsOf(ClusterConfig other) {
    var marked = new ArrayList<>(nodes);
    for (int id = 0; id < Math.min(nodes.size(), other.nodes.size()); id++) {
      if (other.node(id).removed()) {
        marked.set(id, node(id).asRemoved());
      }
    }
    return withNodes(marked);
  }

  /**
   * With none of these nodes marked as removed, except one whose address another node has taken.
   */
  public ClusterConfig withMembers(List<Integer> members) {
    var unmarked = new ArrayList<>(nodes);
    for (int id : members) {
      Member it = node(id);
      if (it.removed()
          && unmarked.stream()
              .noneMatch(other -> !other.removed() && other.peer().equals(it.peer()))) {
        unmarked.set(
            id,
            new Member(
                it.client(),
                it.peer(),
                it.coordinatorOnly(),
                it.joined(),
                false,
                it.http(),
                it.zone()));
      }
    }
    return withNodes(unmarked);
  }

  /** With the nodes that only another description of this cluster has, and with its removals. */
  public ClusterConfig joinedBy(ClusterConfig other) {
    return withNodesApart(
        Stream.concat(withRemovalsOf(other).nodes.stream(), other.nodes.stream().skip(nodes.size()))
            .toList());
  }

  public ClusterConfig named(String other) {
    return new ClusterConfig(other, shards, nodes, tuning, founding, connectivity, witnesses);
  }

  public ClusterConfig withNodes(List<Member> others) {
    return new ClusterConfig(name, shards, others, tuning, founding, connectivity, witnesses);
  }

  public ClusterConfig withZone(int id, String zone) {
    var changed = new ArrayList<>(nodes);
    changed.set(id, node(id).inZone(zone));
    return withNodes(changed);
  }

  public ClusterConfig withHttp(int id, Address address) {
    var changed = new ArrayList<>(nodes);
    changed.set(id, node(id).withHttp(address));
    return withNodes(changed);
  }

  /** As an earlier release would have described it. */
  public ClusterConfig withoutHttp() {
    return withNodes(nodes.stream().map(node -> node.withHttp(null)).toList());
  }

  public ClusterConfig withTuning(Tuning other) {
    return new ClusterConfig(name, shards, nodes, other, founding, connectivity, witnesses);
  }

  public ClusterConfig foundedAs(ClusterIdentity decided) {
    return new ClusterConfig(name, shards, nodes, tuning, decided, connectivity, witnesses);
  }

  public ClusterConfig withConnectivity(Connectivity own) {
    return new ClusterConfig(name, shards, nodes, tuning, founding, own, witnesses);
  }

  public ClusterConfig withWitnesses(List<Address> others) {
    return new ClusterConfig(name, shards, nodes, tuning, founding, connectivity, others);
  }

  private static List<Address> requireWitnesses(List<Address> given) {
    require(given.stream().allMatch(Objects::nonNull), "a witness cannot be null");
    require(
        given.size() <= 1 || given.size() == 3,
        "a cluster has three witnesses, or one if it is all on loopback");
    require(
        given.stream().distinct().count() == given.size(),
        "each witness needs an address of its own");
    return List.copyOf(given);
  }

  /** A file leaves it out unless it says something. */
  @JsonGetter("connectivity")
  @JsonInclude(JsonInclude.Include.NON_NULL)
  Connectivity connectivityToWrite() {
    return connectivity.equals(Connectivity.PLAIN) ? null : connectivity;
  }

  public Duration retention() {
    return Duration.ofSeconds(
        founding == null
            ? ClusterIdentity.retentionSecondsOf(tuning)
            : founding.retentionSeconds());
  }

  /**
   * Covers all that is fixed at the founding. Folders and peers with another identity are refused,
   * so a mistyped number of shards cannot send keys to the wrong ones.
   */
  public String identity() {
    return founding == null
        ? layout()
        : layout() + new ClusterBinding.Bound(founding, List.of()).suffix();
  }

  /** Whether a node with that identity is of this cluster, as far as this description says. */
  public boolean matches(String identity) {
    return founding == null
        ? ClusterBinding.parse(this, identity, "").isPresent()
        : identity.equals(identity());
  }

  /** The part of the identity that two foundings from one description share. */
  String layout() {
    // The founding topology also lists the nodes that only coordinate.
    return layout(Integer.toString(shards));
  }

  String layout(String shardsInDigits) {
    return "%s/%s-shards/%08x"
        .formatted(name, shardsInDigits, Objects.hash(founders(), foundingNodes()));
  }

  static void require(boolean holds, String complaint) {
    if (!holds) {
      throw new IllegalArgumentException(complaint);
    }
  }
}
