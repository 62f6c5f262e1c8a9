package dev.piecewise.store.node;

import dev.piecewise.runtime.Node;
import dev.piecewise.store.contracts.placement.UserList;
import dev.piecewise.store.identity.generation.Generation;
import dev.piecewise.store.identity.generation.GenerationReport;
import dev.piecewise.store.identity.generation.NodeGeneration;
import dev.piecewise.store.identity.lease.IdentityStatus;
import dev.piecewise.store.identity.quorum.Table;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.placement.NodeAgent;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out, on one node, {@code resume} and the steps by which {@code recover} begins a
 * generation. A {@link GenerationReport} shows whether a step has fitted the node's state. Each
 * method blocks.
 *
 * <pre>
 * PIECEWISE RESUME start epoch
 * PIECEWISE GENERATION STATE
 * PIECEWISE GENERATION USERS                    answers whether the witnesses could be read
 * PIECEWISE GENERATION PREPARE parent seen id
 * PIECEWISE GENERATION ENTER id
 * </pre>
 */
record IdentityAdmin(Node node, IdentityWiring identity, Consumer<UserList> users) {
  private static final Logger log = LoggerFactory.getLogger(IdentityAdmin.class);

  /** Throws {@link IllegalArgumentException} if the words name no step. */
  Object takeGenerationStep(List<String> words) {
    NodeGeneration generation = identity.generation();
    String step = words.isEmpty() ? "" : words.getFirst().toUpperCase(Locale.ROOT);
    if (step.equals("USERS")) {
      return takeWitnessedUsers();
    } else if (step.equals("PREPARE") && words.size() == 4) {
      generation.prepare(idIn(words.get(1)), idIn(words.get(2)), idIn(words.get(3)));
    } else if (step.equals("ENTER") && words.size() == 2) {
      long id = idIn(words.get(1));
      if (generation.state().pending().contains(id)) {
        generation.learn(id);
      }
      if (generation.state().current().id() == id) {
        identity.claim();
      }
    } else if (!step.equals("STATE")) {
      throw new IllegalArgumentException("GENERATION takes STATE, USERS, PREPARE or ENTER");
    }
    IdentityStatus status = identity.status();
    return new GenerationReport(
        generation.state(),
        identity.witnesses(),
        status.state(),
        status.isClaimed(),
        status.problem());
  }

  /** A new generation voids the witnesses' topology, which may have the last copy of the users. */
  private boolean takeWitnessedUsers() {
    Optional<Table> table = identity.survey();
    table.flatMap(Table::topology).flatMap(it -> it.record().topology().users()).ifPresent(users);
    return table.isPresent();
  }

  private static long idIn(String word) {
    return Generation.requireId(Long.parseLong(word));
  }

  /** Throws {@link IllegalArgumentException} with a clause on why the node is not resumed. */
  boolean resume(NodeAgent.Status agent, List<String> words) {
    ClusterConfig.require(words.size() >= 2, "RESUME takes a start, an epoch and the absent nodes");
    var order =
        new DirectoryProtocol.Resume(
            Long.parseLong(words.get(0)),
            Long.parseLong(words.get(1)),
            words.stream().skip(2).map(Integer::valueOf).toList());
    ClusterConfig.require(agent.start() == order.start(), "it has restarted meanwhile");
    ClusterConfig.require(identity.holdsLease(), "it has no lease");
    log.warn("An operator says that this node's disk is current.");
    node.send(DirectoryProtocol.HOST.at(node.id()), order);
    return true;
  }
}
