package dev.piecewise.store.node;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.Node;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.MalformedValue;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.identity.version.NodeVersion;
import dev.piecewise.store.identity.version.Release;
import dev.piecewise.store.participant.Participant;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * An adapter that answers {@code PIECEWISE BACKUP shard subscriber number slot query version} from
 * this node's replica of the shard. The version is the highest that the asker runs. The query and
 * the reply are encoded as between peers, in Base64. The reply is empty if the replica does not
 * serve the slot, or takes too long.
 */
public final class BackupRelay implements Machine<Backup.Reply> {
  /** How long a replica may take. */
  public static final Duration WAIT = Duration.ofSeconds(4);

  private static final int MOST_WAITING = 1_024;

  private final Map<Long, CompletableFuture<Optional<Backup.Reply>>> waiting =
      new ConcurrentHashMap<>();
  private final Node node;
  private final NodeVersion version;
  private final Ref<Backup.Reply> self;

  /** Built only when a backup is first taken. */
  private static final class Lazy {
    static final Codec CODEC = NodeWiring.codec();
  }

  record Question(int shard, Backup.Request request) {}

  BackupRelay(Node node, NodeVersion version) {
    this.version = version;
    this.node = node;
    self = node.attach(Placement.DESK.at(node.id()), _ -> this, Backup.READER);
  }

  private static Codec codec() {
    return Lazy.CODEC;
  }

  /** The command for a request. No two requests that are under way may have the same number. */
  public static List<String> command(
      int shard, long subscriber, long number, int slot, Backup.Query query) {
    return List.of(
        "PIECEWISE",
        "BACKUP",
        Integer.toString(shard),
        Long.toString(subscriber),
        Long.toString(number),
        Integer.toString(slot),
        Base64.getEncoder().encodeToString(codec().encode(query)),
        Integer.toString(Release.THIS.newest()));
  }

  /** What a node's answer to a {@link #command} says. */
  public static Optional<Backup.Reply> replyIn(String answer) {
    return answer.isEmpty()
        ? Optional.empty()
        : Optional.of((Backup.Reply) codec().decode(Base64.getDecoder().decode(answer)));
  }

  /** Takes the words after {@code BACKUP}. No event loop does any encoding. */
  CompletableFuture<Bytes> answer(List<String> words) {
    return CompletableFuture.supplyAsync(
        () ->
            ask(words)
                .map(reply -> Bytes.wrap(Base64.getEncoder().encode(codec().encode(reply))))
                .orElse(Bytes.EMPTY),
        Thread::startVirtualThread);
  }

  private Optional<Backup.Reply> ask(List<String> words) {
    ClusterConfig.require(waiting.size() < MOST_WAITING, "too many backup requests are waiting");
    Question question = questionIn(words, version.active(), self);
    Ref<Backup.Request> replica = Backup.at(node.id(), question.shard());
    Backup.Request request = question.request();
    if (!serves(replica, request.slot())) {
      return Optional.empty();
    }
    var reply = waiting.computeIfAbsent(request.number(), _ -> new CompletableFuture<>());
    try {
      node.send(replica, request);
      return reply
          .completeOnTimeout(Optional.empty(), WAIT.toMillis(), TimeUnit.MILLISECONDS)
          .join();
    } finally {
      waiting.remove(request.number(), reply);
    }
  }

  /** An earlier release would skip the fields that it does not know, and back up less. */
  static Question questionIn(List<String> words, int clusterVersion, Ref<Backup.Reply> reader) {
    try {
      ClusterConfig.require(words.size() == 6, "wrong number of arguments");
      ClusterConfig.require(Integer.parseInt(words.get(5)) >= clusterVersion, "too old");
      Object query = codec().decode(Base64.getDecoder().decode(words.get(4)));
      ClusterConfig.require(query instanceof Backup.Query, "no query");
      return new Question(
          Integer.parseInt(words.get(0)),
          new Backup.Request(
              Long.parseLong(words.get(1)),
              Long.parseLong(words.get(2)),
              Integer.parseInt(words.get(3)),
              (Backup.Query) query,
              reader));
    } catch (IllegalArgumentException | MalformedValue mistake) {
      throw new IllegalArgumentException(
          "PIECEWISE BACKUP is for the backup subcommand of this node's release", mistake);
    }
  }

  private boolean serves(Ref<Backup.Request> replica, int slot) {
    return node.inspect(replica, Participant.class, Participant::servedSlots)
        .exceptionally(_ -> Optional.empty())
        .join()
        .filter(slots -> slots.contains(slot))
        .isPresent();
  }

  @Override
  public void receive(Backup.Reply reply, Context context) {
    var waiter = waiting.get(reply.number());
    if (waiter != null) {
      waiter.complete(Optional.of(reply));
    }
  }
}
