package dev.piecewise.store.coordinator.checks;

import dev.piecewise.checker.rules.StepRules;
import dev.piecewise.checker.rules.Transition;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.coordinator.Forwarding;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The rules of the commit protocol for each step of one coordinator, from its messages alone. No
 * message says which request an attempt serves, so the two are matched by their operations.
 */
final class CoordinatorRules implements StepRules {
  /** What a request asks or an attempt does, however it is cut into parts. */
  private record Work(Optional<Bytes> id, List<Op> opsByKey) {
    static Work of(Optional<Bytes> id, Stream<Op> ops) {
      return new Work(id, ops.sorted(Comparator.comparing(Op::key)).toList());
    }

    /** Null unless the command is a transaction. */
    static Work of(Command command) {
      return switch (command) {
        case Command.Run run -> of(Optional.empty(), run.ops().stream());
        case Command.Batch batch -> of(Optional.empty(), batch.ops().stream());
        case Command.RunOnce once -> of(Optional.of(once.id()), once.ops().stream());
        default -> null;
      };
    }

    boolean mayWrite() {
      return id.isPresent() || opsByKey.stream().anyMatch(OpEvaluator::mayWrite);
    }

    List<Bytes> keys() {
      return opsByKey.stream().map(Op::key).distinct().toList();
    }

    /** Plain writes of the same keys that do this work one after another. Empty if none do. */
    List<Work> combinationOf(List<Work> requests) {
      if (requests.contains(this)) {
        return List.of(this);
      }
      for (Work first : requests) {
        var left = new ArrayList<>(opsByKey);
        if (id.isEmpty()
            && first.id.isEmpty()
            && first.mayWrite()
            && first.keys().equals(keys())
            && first.opsByKey.stream().allMatch(op -> removeIfNext(op, left))) {
          List<Work> later = new Work(id, left).combinationOf(requests);
          if (!later.isEmpty() && later.getFirst().keys().equals(keys())) {
            return Stream.concat(Stream.of(first), later.stream()).toList();
          }
        }
      }
      return List.of();
    }

    private static boolean removeIfNext(Op op, List<Op> ops) {
      Optional<Op> next = ops.stream().filter(it -> it.key().equals(op.key())).findFirst();
      return next.equals(Optional.of(op)) && ops.remove(op);
    }
  }

  private record Tag(Ref<?> client, long number) {}

  /** The attempts before {@code firstAttempt} began before the request came. */
  private record Open(Work work, int firstAttempt) {}

  private static final class Attempt {
    final List<Integer> slots;
    final boolean isRead;
    final Map<Integer, Subtransaction> parts = new TreeMap<>();

    /** The first that was heard of each part. */
    final Map<Integer, Shard.Voted> votes = new TreeMap<>();

    /** Null until every part has been sent. */
    Work work;

    /** That work, or else the requests of which it is combined. */
    List<Work> requests = List.of();

    Attempt(List<Integer> slots, boolean isRead) {
      this.slots = slots;
      this.isRead = isRead;
    }

    long count(Class<? extends Vote> kind) {
      return votes.values().stream().filter(it -> kind.isInstance(it.vote())).count();
    }

    boolean mayTakeEffect() {
      return !isRead && count(Vote.Yes.class) == votes.size() && (work == null || work.mayWrite());
    }
  }

  private final Map<Tag, Open> open = new HashMap<>();
  private final Map<AttemptId, Attempt> byId = new HashMap<>();
  private final List<Attempt> attempts = new ArrayList<>();

  /** Once for each request that is open, or whose answer lets it take effect. */
  private final List<Work> permitted = new ArrayList<>();

  private long sealedBelow;

  /** The open copies of each request that was forwarded to this coordinator, oldest first. */
  private final Map<AttemptId, List<Open>> delegated = new HashMap<>();

  /** What this coordinator has forwarded, and what it has heard of that. */
  private final Map<AttemptId, Work> forwarded = new HashMap<>();

  private record Answer(Work work, CommandResult result) {}

  private final Set<Answer> delegatesAnswers = new HashSet<>();

  @Override
  public void check(Transition step) {
    note(step.received());
    step.forEachSent(
        (to, message) -> {
          switch (message) {
            case Shard.Prepare it -> checkPart(step, it.attempt(), it.slots(), it.part(), false);
            case Shard.Read it -> checkRead(step, it);
            case Shard.JointRead it ->
                checkPart(step, it.read().attempt(), it.slots(), it.read().part(), true);
            case Shard.AwaitFunds it -> checkRead(step, it.debit());
            case Shard.Expire it -> checkRead(step, it.lookup());
            case Shard.Decide it -> checkDecision(step, it);
            case Store.Reply it ->
                checkReply(step, open.remove(new Tag(to, it.tag())), it.answer());
            case Forwarding.Request it -> checkForwarding(step, it);
            case Forwarding.Reply it -> checkReply(step, takeCopyOf(it.name()), it.result());
            default -> {}
          }
        });
    step.require(
        (open.isEmpty() && delegated.isEmpty()) || step.willBeReminded(),
        "a timer runs while a request is open");
  }

  private void note(Object input) {
    switch (input) {
      case Store.Request request -> {
        Work work = Work.of(request.command());
        open.put(new Tag(request.client(), request.tag()), new Open(work, attempts.size()));
        if (work != null) {
          permitted.add(work);
        }
      }
      case Forwarding.Request request -> {
        Work work = Work.of(request.command());
        delegated
            .computeIfAbsent(request.name(), _ -> new ArrayList<>())
            .add(new Open(work, attempts.size()));
        permitted.add(work);
      }
      case Forwarding.Reply reply when forwarded.containsKey(reply.name()) ->
          delegatesAnswers.add(new Answer(forwarded.get(reply.name()), reply.result()));
      case Shard.Voted voted when byId.containsKey(voted.attempt()) ->
          byId.get(voted.attempt()).votes.putIfAbsent(voted.slot(), voted);
      case Shard.Sealed sealed -> sealedBelow = Math.max(sealedBelow, sealed.below());
      case null, default -> {}
    }
  }

  /** No reply says which copy it is for, so each is judged as the oldest. */
  private Open takeCopyOf(AttemptId name) {
    List<Open> copies = delegated.get(name);
    if (copies == null) {
      return null;
    }
    Open oldest = copies.getFirst();
    copies.removeLast();
    if (copies.isEmpty()) {
      delegated.remove(name);
    }
    return oldest;
  }

  private void checkForwarding(Transition step, Forwarding.Request request) {
    Work work = Work.of(request.command());
    step.require(
        work != null && (work.id().isPresent() || !work.mayWrite()),
        "only reads and transactions with an id are forwarded",
        request);
    step.require(
        forwarded.put(request.name(), work) == null,
        "no two forwarded requests share a name",
        request);
  }

  /** The reads by which a batch checks its quorums share a name. */
  private void checkRead(Transition step, Shard.Read read) {
    if (!byId.containsKey(read.attempt())) {
      checkPart(step, read.attempt(), List.of(read.part().slot()), read.part(), true);
    }
  }

  private void checkPart(
      Transition step, AttemptId id, List<Integer> slots, Subtransaction part, boolean isRead) {
    if (!byId.containsKey(id)) {
      step.require(id.stamp() >= sealedBelow, "a new attempt is stamped above every seal", id);
      attempts.add(new Attempt(slots, isRead));
      byId.put(id, attempts.getLast());
    }
    Attempt attempt = byId.get(id);
    step.require(
        attempt.isRead == isRead
            && attempt.slots.equals(slots)
            && slots.contains(part.slot())
            && attempt.parts.computeIfAbsent(part.slot(), _ -> part).equals(part),
        "every request of an attempt names the same parts",
        id,
        part);
    if (attempt.work == null && attempt.parts.size() == slots.size()) {
      Collection<Subtransaction> parts = attempt.parts.values();
      attempt.work =
          Work.of(
              parts.stream()
                  .flatMap(it -> it.claim().stream())
                  .map(Subtransaction.IdClaim::id)
                  .findFirst(),
              parts.stream().flatMap(it -> it.ops().stream()));
      List<Work> combined = attempt.work.combinationOf(permitted);
      attempt.requests = combined.isEmpty() ? List.of(attempt.work) : combined;
      for (Work request : attempt.requests) {
        requirePermitted(
            step,
            request,
            "an attempt begins only for a whole request, once its last attempt is sure to abort");
      }
    }
  }

  private void requirePermitted(Transition step, Work work, String rule) {
    // A claim with no operations only records a decline.
    if (!work.opsByKey().isEmpty()) {
      long live =
          attempts.stream()
              .filter(Attempt::mayTakeEffect)
              .mapToLong(it -> Collections.frequency(it.requests, work))
              .sum();
      step.require(live <= Collections.frequency(permitted, work), rule, work);
    }
  }

  private void checkDecision(Transition step, Shard.Decide decide) {
    Attempt attempt = byId.get(decide.attempt());
    step.require(
        attempt != null
            && (decide.commit()
                ? attempt.count(Vote.Yes.class) == attempt.slots.size()
                : !attempt.mayTakeEffect()),
        "an attempt commits exactly if every vote is yes",
        decide);
    step.require(
        (attempt.work != null && !attempt.work.mayWrite())
            || attempt.votes.values().stream()
                .allMatch(it -> it.position().isImpliedBy(decide.dependencies())),
        "a decision that may write has the position of each vote that was heard",
        decide);
  }

  private void checkReply(Transition step, Open request, CommandResult answer) {
    step.require(request != null, "a request is answered once", answer);
    Work work = request.work();
    if (work == null) {
      return;
    }
    List<Attempt> since = attempts.subList(request.firstAttempt(), attempts.size());
    switch (answer) {
      case CommandResult.Committed _, CommandResult.Declined _
          when delegatesAnswers.contains(new Answer(work, answer)) -> {}
      case CommandResult.Committed _ ->
          step.require(
              since.stream().anyMatch(it -> shows(it, work, RecordedOutcome.COMMITTED))
                  || since.stream().filter(it -> isPassOf(it, work)).count() >= 2,
              "a commit is answered only after a yes from every part, or from the id's record",
              work);
      case CommandResult.Declined declined ->
          step.require(
              since.stream().anyMatch(it -> shows(it, work, declined.index())),
              "a decline is answered only after every vote, and with an id once it is on record",
              work);
      case CommandResult.TryAgain _, CommandResult.TooFar _ -> {
        permitted.remove(work);
        step.require(
            !work.mayWrite()
                || Collections.frequency(forwarded.values(), work)
                    <= Collections.frequency(permitted, work),
            "a write that has been forwarded is never refused",
            work);
        requirePermitted(step, work, "a request is refused only if no attempt of it can commit");
      }
      default -> {}
    }
  }

  /** Whether some work only reads, and an attempt has heard the versions of all its keys. */
  private static boolean isPassOf(Attempt attempt, Work work) {
    List<Op> asked = attempt.parts.values().stream().flatMap(it -> it.ops().stream()).toList();
    return attempt.isRead
        && !work.mayWrite()
        && attempt.count(Vote.Yes.class) == attempt.slots.size()
        && work.opsByKey().stream().allMatch(op -> asked.contains(new Op.Version(op.key())));
  }

  /** Whether the votes on an attempt show that some work has committed, or was declined. */
  private static boolean shows(Attempt attempt, Work work, int declinedAt) {
    if (attempt.work == null || !attempt.work.id().equals(work.id())) {
      return false;
    }
    boolean commit = declinedAt == RecordedOutcome.COMMITTED;
    long yes = attempt.count(Vote.Yes.class);
    if (work.id().isEmpty()) {
      // Reads that are too large together are declined by the coordinator.
      return (commit ? attempt.requests.contains(work) : attempt.work.equals(work))
          && yes + (commit ? 0 : attempt.count(Vote.Declined.class)) == attempt.slots.size();
    }
    boolean recorded =
        !attempt.isRead
            && yes == attempt.slots.size()
            && (!commit || attempt.work.equals(work))
            && attempt.parts.values().stream()
                .flatMap(it -> it.claim().stream())
                .anyMatch(it -> it.outcome().declinedAt() == declinedAt);
    return recorded
        || attempt.votes.values().stream()
            .anyMatch(
                it ->
                    it.vote() instanceof Vote.Known known
                        && known.outcome().declinedAt() == declinedAt);
  }
}
