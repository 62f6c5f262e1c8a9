package dev.piecewise.store.admin;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.admin.ForcedRecovery.Loss;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.IdFence;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.participant.ShardRow.CollectedRange;
import dev.piecewise.store.recovery.AttemptEvidence;
import dev.piecewise.store.recovery.AttemptEvidence.Kind;
import dev.piecewise.store.recovery.AttemptEvidence.LocalWrites;
import dev.piecewise.store.recovery.AttemptEvidence.Sign;
import dev.piecewise.store.recovery.RecoveryState.ReplicaLog;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Works out what forcing will give up, from the replicas that the shards will go on with. A
 * transaction is given up if any shard shows it, and it has a part on a damaged shard that has
 * neither a vote on it nor has forgotten it. Nobody knows whether its client was answered. A vote
 * in a {@link LogTail} does not count, unless another shard shows how the attempt has ended. What
 * no record shows is left to a fence: see {@link HistoryCoverage}.
 */
final class Losses {
  /** An empty shard has lost every transaction whose id is still kept, and they may be millions. */
  private static final int MOST_LISTED = 200_000;

  private static final int UNLISTED_AT_A_TIME = 10_000;

  private static final int MOST_KEYS_NAMED = 1_000;

  /**
   * A transaction that is aborted, or stays applied on only some of its shards. Or it is one within
   * a shard, which is applied though it may have been refused.
   *
   * @param attempt null for one within a shard
   * @param id the client's, or null if it has none or no shard still knows it
   * @param idHex the same in hexadecimal, since an id need not be text
   * @param slots at least one for each of its parts that is known
   * @param lostOn the shards that lack their parts
   * @param inDoubtOn the shards that may apply their parts though it has aborted
   * @param keys for each shard that shows it, the keys there, unless that shard has forgotten them
   */
  record Transaction(
      String attempt,
      String began,
      String id,
      String idHex,
      List<Integer> slots,
      List<Integer> lostOn,
      List<Integer> inDoubtOn,
      SortedMap<Integer, SortedSet<String>> keys) {
    String sentence() {
      if (attempt == null) {
        return ("UNCERTAIN: whole, but shard %d may never have committed it, so its client may have"
                + " been told otherwise: id %s. It began at about %s.")
            .formatted(inDoubtOn.getFirst(), id, began);
      }
      return "UNCERTAIN: %s: %s, %s. It began at %s, in slots %s."
          .formatted(
              lostOn.isEmpty()
                  ? "aborted, whole or half applied, since the votes of shards %s may never have committed"
                      .formatted(inDoubtOn)
                  : "aborted or left half applied, since shards %s have lost their parts"
                      .formatted(lostOn),
              id == null ? "no known id" : "id " + id,
              keys.entrySet().stream()
                  .map(
                      it ->
                          (it.getValue().isEmpty() ? "no known keys" : "keys " + it.getValue())
                              + " on shard "
                              + it.getKey())
                  .collect(Collectors.joining(", ")),
              began,
              slots);
    }
  }

  /**
   * The slots of a damaged shard, in which writes may be lost that no list can have.
   *
   * @param votesForgottenBefore null, unless others have forgotten votes that this shard may lack
   * @param tooMany whether the list was cut short
   * @param keysInDoubt those of the writes within the shard in its {@link LogTail}
   */
  record Unknown(
      int shard,
      int first,
      int last,
      String votesForgottenBefore,
      boolean tooMany,
      List<String> keysInDoubt) {
    List<String> sentences() {
      String start = "UNKNOWN: in slots %d-%d of shard %d, recover ".formatted(first, last, shard);
      var lines = new ArrayList<String>();
      lines.add(
          start
              + "cannot know of lost writes that have left no vote or id on any surviving replica."
              + " Nor can it know of transactions whose keys a split has since put on different"
              + " shards, except for TXNs whose ids are kept.");
      if (!keysInDoubt.isEmpty()) {
        lines.add(
            start
                + "applies the last writes of its survivor's log whole, though they may never have"
                + " committed, whatever their clients were told: keys "
                + keysInDoubt
                + (keysInDoubt.size() < MOST_KEYS_NAMED ? "." : ", and perhaps more."));
      }
      if (votesForgottenBefore != null) {
        lines.add(
            start
                + "cannot know what is left half applied, except for TXNs whose ids are kept"
                + ": the other shards have forgotten their votes from before "
                + votesForgottenBefore
                + ".");
      }
      if (tooMany) {
        lines.add(
            start
                + "may have given up more than the "
                + MOST_LISTED
                + " transactions that it lists.");
      }
      return lines;
    }
  }

  /**
   * A replica, with the part of its log that is read: after one position, and up to another.
   *
   * @param mayBeOverruled whether a lost leader may have committed other votes than that part has
   */
  private record Source(int shard, int node, long after, long upTo, boolean mayBeOverruled) {}

  /** A shard that may have lost writes. It has no source if none of its rows can be relied on. */
  private record Damaged(int shard, SlotRange slots, Optional<Source> source, boolean serving) {
    /** One that serves may have lost a yes before it refused, and a copy may yet be undone. */
    boolean isBoundByItsNo() {
      return !serving && source.isPresent();
    }

    Damaged withoutSource() {
      return new Damaged(shard, slots, Optional.empty(), serving);
    }
  }

  /** Has a shard's leader turn its yes into a no, and returns whether that is committed. */
  interface Retractor {
    boolean retract(int node, int shard, AttemptId attemptId);
  }

  /**
   * What a damaged shard will still have.
   *
   * @param inDoubt see {@link LogTail#inDoubt}
   */
  private record Kept(
      long forgottenBelow,
      Set<CollectedRange> collected,
      Set<AttemptId> votes,
      Set<AttemptId> inDoubt) {
    boolean has(Sign sign) {
      return sign.attempt().stamp() < forgottenBelow
          || votes.contains(sign.attempt())
          || collected.stream().anyMatch(it -> it.drops(sign.attempt(), sign.slots()));
    }
  }

  private final BiFunction<Integer, List<?>, AttemptEvidence> nodes;
  private final Retractor retractor;
  private final ForcedRecovery.Listener listener;
  private final Set<Damaged> listed = new HashSet<>();
  private final Set<Record> told = new HashSet<>();
  private final long deadlinesBelowMillis;
  private IdFence fence = IdFence.NONE;

  Losses(
      BiFunction<Integer, List<?>, AttemptEvidence> nodes,
      Retractor retractor,
      Duration retention,
      ForcedRecovery.Listener listener) {
    deadlinesBelowMillis = Instant.now().plus(retention).toEpochMilli();
    this.nodes = nodes;
    this.retractor = retractor;
    this.listener = listener;
  }

  /** The ids of the transactions that it has listed, in hexadecimal. */
  List<String> ids() {
    return told.stream()
        .map(it -> it instanceof Transaction transaction ? transaction.idHex() : null)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Covers the ids that it cannot list. */
  IdFence fence() {
    return fence;
  }

  boolean areListed(List<SurvivingReplicas> groups) {
    return listed.containsAll(damagedAmong(groups));
  }

  /**
   * Tells the listener what it has not been told yet, for all damaged shards together. It tells
   * nothing while a vote has yet to be retracted.
   *
   * @param unlisted is given the ids that the list has no room for, some at a time
   */
  void list(List<SurvivingReplicas> groups, Consumer<List<String>> unlisted) {
    List<Damaged> damaged = damagedAmong(groups);
    Map<Damaged, Kept> kept = keptBy(damaged);
    long leastStamp = kept.values().stream().mapToLong(Kept::forgottenBelow).min().orElseThrow();
    var search = new Search(kept, unlisted);
    long forgottenBelow = 0;
    var collected = new HashSet<CollectedRange>();
    var coverage = new HistoryCoverage(deadlinesBelowMillis);
    var tails = new HashMap<Integer, LogTail>();
    for (SurvivingReplicas shard : groups) {
      Optional<Source> source = shard.group().slots() == null ? Optional.empty() : sourceOf(shard);
      if (source.isPresent()) {
        if (!shard.isServing() && shard.loss() == Loss.PARTS_OF_WRITES) {
          coverage.keepsCopy(source.get().shard());
        }
        Consumer<Sign> reader = sign -> search.take(source.get().shard(), sign);
        forgottenBelow =
            Math.max(
                forgottenBelow,
                read(
                    source.get(),
                    _ -> leastStamp,
                    AttemptEvidence.FROM_IDS,
                    collected,
                    reader,
                    tails.computeIfAbsent(source.get().shard(), _ -> new LogTail()),
                    coverage));
      }
    }
    if (!settleDoubts(search, groups)) {
      return;
    }
    search.passOnUnlisted();
    search.dropWhatNeverCommitted();
    search.found.values().stream().filter(told::add).forEach(listener::atRisk);
    fence = fence.and(coverage.surviving());
    boolean anyLacksRows = damaged.stream().anyMatch(it -> it.source().isEmpty());
    for (Damaged shard : kept.keySet()) {
      fence =
          fence.and(
              coverage.neededFor(
                  shard.shard(), shard.slots(), shard.isBoundByItsNo(), anyLacksRows));
      List<LocalWrites> writes = tails.getOrDefault(shard.shard(), new LogTail()).writes();
      writes.stream()
          .flatMap(it -> transactionsIn(it, shard.shard()))
          .filter(told::add)
          .forEach(listener::atRisk);
      long goneBelow =
          collected.stream()
              .filter(it -> !it.keepsAll(shard.slots()))
              .mapToLong(CollectedRange::below)
              .reduce(forgottenBelow, Math::max);
      String gap = goneBelow > kept.get(shard).forgottenBelow() ? timeOf(goneBelow) : null;
      var unknown =
          new Unknown(
              shard.shard(),
              shard.slots().first(),
              shard.slots().last(),
              gap,
              search.tooMany,
              writes.stream()
                  .flatMap(it -> it.keys().stream())
                  .distinct()
                  .limit(MOST_KEYS_NAMED)
                  .toList());
      if (told.add(unknown)) {
        listener.unknown(unknown);
      }
    }
    listed.addAll(damaged);
  }

  private static Stream<Transaction> transactionsIn(LocalWrites writes, int shard) {
    return writes.idsHex().stream()
        .map(
            hex -> {
              Bytes id = Bytes.wrap(HexFormat.of().parseHex(hex));
              return new Transaction(
                  null,
                  timeOf(writes.stamp()),
                  id.utf8(),
                  hex,
                  List.of(Slots.of(id)),
                  List.of(),
                  List.of(shard),
                  new TreeMap<>());
            });
  }

  /** Returns whether every yes that would make an aborted attempt commit has been retracted. */
  private boolean settleDoubts(Search search, List<SurvivingReplicas> groups) {
    boolean settled = true;
    for (var doubt : search.doubts.entrySet()) {
      AttemptId attemptId = doubt.getKey();
      List<Shown> signs = doubt.getValue();
      if (signs.stream().anyMatch(it -> it.sign().kind() == Kind.OUTCOME)) {
        search.kept.values().forEach(it -> it.inDoubt().remove(attemptId));
      } else {
        for (ReplicaLog leader : leadersThatAborted(signs, groups)) {
          settled &= retractor.retract(leader.node(), leader.group(), attemptId);
          search.refused.add(attemptId);
        }
      }
      signs.forEach(it -> search.weigh(it.shard(), it.sign()));
    }
    return settled;
  }

  /** After a split both sides have a vote, but only the owner of its slot is asked. */
  private static List<ReplicaLog> leadersThatAborted(
      List<Shown> signs, List<SurvivingReplicas> groups) {
    return groups.stream()
        .filter(shard -> signs.stream().anyMatch(it -> it.isAbortOn(shard)))
        .flatMap(shard -> shard.logs().stream().filter(ReplicaLog::leading))
        .toList();
  }

  private record Shown(int shard, Sign sign) {
    boolean isAbortOn(SurvivingReplicas owner) {
      return sign.kind() == Kind.ABORTED
          && shard == owner.group().group()
          && sign.slots().stream().anyMatch(owner.group().slots()::contains);
    }
  }

  /** Gathers the signs of the attempts that some damaged shard lacks. */
  private static final class Search {
    final SortedMap<AttemptId, Transaction> found = new TreeMap<>();
    final Set<AttemptId> refused = new HashSet<>();
    final Set<AttemptId> aborted = new HashSet<>();

    /** Those of the found that may take effect somewhere, even if some shard has aborted them. */
    final Set<AttemptId> mayApply = new HashSet<>();

    /** The signs of the attempts in doubt, which are weighed once all are known. */
    final Map<AttemptId, List<Shown>> doubts = new TreeMap<>();

    final Map<Damaged, Kept> kept;
    final Consumer<List<String>> unlisted;
    final Set<String> unlistedIds = new HashSet<>();
    boolean tooMany;

    Search(Map<Damaged, Kept> kept, Consumer<List<String>> unlisted) {
      this.kept = kept;
      this.unlisted = unlisted;
      kept.values().forEach(it -> it.inDoubt().forEach(id -> doubts.put(id, new ArrayList<>())));
    }

    void dropWhatNeverCommitted() {
      found
          .keySet()
          .removeIf(it -> refused.contains(it) || (aborted.contains(it) && !mayApply.contains(it)));
    }

    void passOnUnlisted() {
      unlisted.accept(List.copyOf(unlistedIds));
      unlistedIds.clear();
    }

    void take(int shard, Sign sign) {
      if (doubts.containsKey(sign.attempt())) {
        doubts.get(sign.attempt()).add(new Shown(shard, sign));
      } else {
        weigh(shard, sign);
      }
    }

    void weigh(int shard, Sign sign) {
      AttemptId attemptId = sign.attempt();
      if (sign.kind() == Kind.NO) {
        if (kept.keySet().stream().noneMatch(it -> it.shard() == shard && !it.isBoundByItsNo())) {
          refused.add(attemptId);
        }
        return;
      }
      List<Integer> lostOn =
          kept.keySet().stream()
              .filter(it -> sign.slots().stream().anyMatch(it.slots()::contains))
              .filter(it -> !kept.get(it).has(sign))
              // It may have committed this since its votes were read.
              .filter(it -> !(it.shard() == shard && it.serving()))
              .map(Damaged::shard)
              .sorted()
              .toList();
      Transaction before = found.get(attemptId);
      List<Integer> inDoubtOn =
          kept.keySet().stream()
              .filter(it -> kept.get(it).inDoubt().contains(attemptId))
              .map(Damaged::shard)
              .sorted()
              .toList();
      if (lostOn.isEmpty() && inDoubtOn.isEmpty()) {
        return;
      } else if (before == null && found.size() == MOST_LISTED) {
        leaveOut(refused.contains(attemptId) ? null : sign.idHex());
        return;
      }
      if (sign.kind() == Kind.ABORTED) {
        aborted.add(attemptId);
      }
      // An abort may be an earlier recovery's guess, and a shard that was not read may have a yes.
      if (sign.kind() == Kind.OUTCOME
          || !inDoubtOn.isEmpty()
          || kept.keySet().stream()
              .anyMatch(it -> lostOn.contains(it.shard()) && !it.isBoundByItsNo())) {
        mayApply.add(attemptId);
      }
      SortedMap<Integer, SortedSet<String>> keys = before == null ? new TreeMap<>() : before.keys();
      keys.computeIfAbsent(shard, _ -> new TreeSet<>()).addAll(sign.keys());
      List<Integer> slots = before == null ? sign.slots() : union(before.slots(), sign.slots());
      boolean namedBefore = sign.id() == null && before != null;
      found.put(
          attemptId,
          new Transaction(
              attemptId.toString(),
              timeOf(attemptId.stamp()),
              namedBefore ? before.id() : sign.id(),
              namedBefore ? before.idHex() : sign.idHex(),
              slots,
              before == null ? lostOn : union(before.lostOn(), lostOn),
              inDoubtOn,
              keys));
    }

    private void leaveOut(String idHex) {
      tooMany = true;
      if (idHex != null) {
        unlistedIds.add(idHex);
      }
      if (unlistedIds.size() == UNLISTED_AT_A_TIME) {
        passOnUnlisted();
      }
    }

    /** A shard's history has the slots of only its own part. */
    private static List<Integer> union(List<Integer> some, List<Integer> more) {
      return Stream.concat(some.stream(), more.stream()).distinct().sorted().toList();
    }
  }

  /** A child that goes on from an unfinished split deletes the votes that it has copied. */
  private Map<Damaged, Kept> keptBy(List<Damaged> damaged) {
    var kept = new LinkedHashMap<Damaged, Kept>();
    var coverage = new HistoryCoverage(0);
    for (Damaged shard : damaged) {
      Kept own = keptBy(shard, coverage);
      if (coverage.isUnfinishedSplit(shard.shard())) {
        kept.put(shard.withoutSource(), new Kept(0, Set.of(), Set.of(), new HashSet<>()));
      } else {
        kept.put(shard, own);
      }
    }
    return kept;
  }

  private Kept keptBy(Damaged shard, HistoryCoverage coverage) {
    var votes = new HashSet<AttemptId>();
    var tail = new LogTail();
    Consumer<Sign> reader =
        sign -> {
          // A shard that serves may have refused an attempt since it lost its yes.
          if (sign.kind() != Kind.NO || !shard.serving()) {
            votes.add(sign.attempt());
          }
        };
    var collected = new HashSet<CollectedRange>();
    long forgottenBelow =
        shard
            .source()
            .map(
                it ->
                    read(
                        it,
                        forgotten -> forgotten,
                        AttemptEvidence.FROM_VOTES,
                        collected,
                        reader,
                        tail,
                        coverage))
            .orElse(0L);
    votes.removeAll(tail.refused());
    return new Kept(forgottenBelow, collected, votes, tail.inDoubt());
  }

  /**
   * Returns the stamp below which the replica has forgotten its votes, and adds what it has
   * collected.
   *
   * @param leastStampGiven the least stamp that is wanted, given that one as far as it is known
   */
  private long read(
      Source source,
      LongUnaryOperator leastStampGiven,
      String firstRow,
      Set<CollectedRange> collected,
      Consumer<Sign> reader,
      LogTail tail,
      HistoryCoverage coverage) {
    long forgottenBelow = 0;
    // The log goes first, since a serving shard moves its commands to the table.
    for (boolean log : List.of(true, false)) {
      for (String next = log ? Long.toString(source.after() + 1) : firstRow; next != null; ) {
        long leastStamp = leastStampGiven.applyAsLong(forgottenBelow);
        AttemptEvidence page =
            nodes.apply(
                source.node(),
                log
                    ? List.of("LOG", source.shard(), leastStamp, next, source.upTo())
                    : List.of("ROWS", source.shard(), leastStamp, next));
        coverage.add(source.shard(), page.history(), log);
        boolean isTail = log && source.mayBeOverruled() && !page.committed();
        if (isTail) {
          tail.add(page);
        }
        page.signs().stream().filter(it -> !isTail || it.kind() != Kind.NO).forEach(reader);
        forgottenBelow = Math.max(forgottenBelow, page.forgottenBelow());
        collected.addAll(page.collected());
        next = page.next();
      }
    }
    return forgottenBelow;
  }

  private static List<Damaged> damagedAmong(List<SurvivingReplicas> groups) {
    return groups.stream()
        .filter(it -> it.group().slots() != null && isDamaged(it))
        .map(
            it ->
                new Damaged(
                    it.group().group(),
                    it.group().slots(),
                    sourceOf(it).filter(_ -> it.loss() == Loss.LATEST_WRITES),
                    it.isServing()))
        .toList();
  }

  private static boolean isDamaged(SurvivingReplicas shard) {
    return shard.missed() || (!shard.isServing() && shard.loss() != Loss.NONE_EXPECTED);
  }

  /**
   * Only the log still has the keys of a decided attempt. But a damaged shard's log counts only
   * beyond its table, and only if no gap lies between them: the restart keeps no more of it.
   */
  private static Optional<Source> sourceOf(SurvivingReplicas shard) {
    return shard.logs().stream()
        .filter(ReplicaLog::leading)
        .findFirst()
        .or(shard::best)
        .map(
            log ->
                new Source(
                    log.group(),
                    log.node(),
                    isDamaged(shard) ? log.applied() : log.forgotten(),
                    log.leading() || !log.whole() ? log.applied() : log.stored(),
                    isDamaged(shard)));
  }

  private static String timeOf(long stamp) {
    return Instant.ofEpochSecond(Math.min(stamp, Instant.MAX.getEpochSecond())).toString();
  }
}
