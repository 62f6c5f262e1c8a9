package dev.piecewise.examples.microraft.driver;

import static io.microraft.MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER;
import static io.microraft.MembershipChangeMode.REMOVE_MEMBER;

import dev.piecewise.checker.Violation;
import dev.piecewise.checker.drive.Host;
import dev.piecewise.examples.microraft.Setup.Extra;
import dev.piecewise.examples.microraft.Setup.Guard;
import io.microraft.Ordered;
import io.microraft.QueryPolicy;
import io.microraft.RaftNode;
import io.microraft.exception.CannotReplicateException;
import io.microraft.exception.NotLeaderException;
import io.microraft.report.RaftGroupMembers;
import java.lang.reflect.Method;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Makes requests of one node, whenever that node believes that it leads. */
final class Clients {
  private static final int MOST_AT_ONCE = 2;

  /** The releases differ in its last parameters. */
  private static final Method QUERY =
      Stream.of(RaftNode.class.getMethods())
          .filter(method -> method.getName().equals("query"))
          .findFirst()
          .orElseThrow();

  private final Group group;
  private final RaftNode node;
  private final boolean restarted;
  private int writes;
  private int reads;
  private boolean handingOn;

  Clients(Group group, RaftNode node, boolean restarted) {
    this.group = group;
    this.node = node;
    this.restarted = restarted;
  }

  void offerAt(Host host) {
    int mostReads = group.setup.has(Guard.ONE_READ_AT_A_TIME) ? 1 : MOST_AT_ONCE;
    host.offer("write", () -> leads() && writes < MOST_AT_ONCE, this::write);
    host.offer("read", () -> leads() && reads < mostReads, this::read);
    host.offer("hand its leadership on", () -> leads() && !handingOn, this::handOn);
    if (group.setup.has(Extra.CHANGES)) {
      host.offer("change its members", this::leads, this::changeMembers);
    }
  }

  private boolean leads() {
    return node.getLocalEndpoint().equals(node.getTerm().getLeaderEndpoint());
  }

  private void handOn() {
    var heir = new Endpoint(group.run.choose(group.setup.voters()));
    handingOn = true;
    whenDone(node.transferLeadership(heir), (_, _) -> handingOn = false);
  }

  /** A node that was removed never comes back, and at least two voters stay. */
  private void changeMembers() {
    RaftGroupMembers now = node.getCommittedMembers();
    var member = new Endpoint(group.run.choose(group.setup.nodes()));
    boolean votes = now.getVotingMembers().contains(member);
    int voters = now.getVotingMembers().size();
    boolean risky = voters % 2 == 0 || member.equals(node.getLocalEndpoint());
    boolean stays = voters <= 2 || (risky && group.setup.has(Guard.CAREFUL_REMOVALS));
    if (now.getMembers().contains(member) && !(votes && stays)) {
      var mode = votes ? REMOVE_MEMBER : ADD_OR_PROMOTE_TO_FOLLOWER;
      whenDone(
          node.changeMembership(member, mode, now.getLogIndex()),
          (_, failure) -> {
            if (failure == null) {
              group.run.mark("the members change");
            }
          });
    }
  }

  private void write() {
    Register.Write write = group.nextWrite(node.getTerm().getTerm());
    var call = group.register.begin(write);
    writes++;
    CompletableFuture<Ordered<Object>> outcome = node.replicate(write);
    boolean trusted = outcome.isDone() || !group.setup.has(Guard.DOUBTING_LATE_REFUSALS);
    whenDone(
        outcome,
        (answer, failure) -> {
          writes--;
          if (failure == null) {
            call.answered(answer.getResult());
          } else if (trusted && isRefusal(failure)) {
            call.refused();
          } else {
            group.run.note(() -> call + " is in doubt");
          }
        });
  }

  /** The library's documents say that these may be tried again, and keep another for doubt. */
  private static boolean isRefusal(Throwable failure) {
    return failure instanceof NotLeaderException || failure instanceof CannotReplicateException;
  }

  private void read() {
    var call = group.register.begin(new Register.Read());
    reads++;
    whenDone(
        query(),
        (answer, failure) -> {
          reads--;
          if (failure != null) {
            call.refused();
            return;
          }
          call.answered(answer.getResult());
          group.noteRead((Integer) answer.getResult(), node.getTerm().getTerm());
          if (restarted) {
            group.run.mark("a restarted node answers");
          }
        });
  }

  /** A future would keep a mistake of the driver's to itself. */
  private <T> void whenDone(CompletableFuture<T> future, BiConsumer<T, Throwable> action) {
    var _ =
        future.whenComplete(
            (answer, failure) -> {
              try {
                action.accept(answer, failure);
              } catch (RuntimeException e) {
                group.run.fail(Violation.Kind.EXCEPTION, "a client throws", e.toString());
              }
            });
  }

  @SuppressWarnings("unchecked")
  private CompletableFuture<Ordered<Object>> query() {
    Object[] arguments =
        QUERY.getParameterCount() == 3
            ? new Object[] {new Register.Read(), QueryPolicy.LINEARIZABLE, 0L}
            : new Object[] {
              new Register.Read(), QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty()
            };
    try {
      return (CompletableFuture<Ordered<Object>>) QUERY.invoke(node, arguments);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}
