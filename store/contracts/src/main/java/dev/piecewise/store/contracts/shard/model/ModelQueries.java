package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The reads, scans and counts that a modelled lineage has yet to answer. Each gathers every answer
 * that was right at some moment since it came, which spares the model a hidden choice of moment.
 */
final class ModelQueries {
  private final SortedMap<AttemptId, Query> open = new TreeMap<>();
  private final KeyIndex<AttemptId, Query> readsByKey = new KeyIndex<>();
  private final SortedMap<AttemptId, ModelScan> surveys = new TreeMap<>();

  private static final class Query {
    final Shard.Request request;
    final Ref<Shard.Reply> client;

    /** In the order of their texts, and each once. */
    final List<Vote> answers = new ArrayList<>();

    /** Null for a read. */
    final ModelScan modelScan;

    /** Each copy of the request may get an answer. */
    int copies;

    /** Whether a copy has reached the owner. If not, a deposed leader may still refuse it. */
    boolean served;

    boolean awaitsFunds;

    Query(Shard.Request request, Ref<Shard.Reply> client, ModelScan modelScan) {
      this.request = request;
      this.client = client;
      this.modelScan = modelScan;
    }

    void look(Function<Subtransaction, Optional<Vote>> certainVote) {
      if (served) {
        certainVote.apply(((Shard.Read) request).part()).ifPresent(this::allow);
      }
    }

    private void allow(Vote answer) {
      if (!answers.contains(answer)) {
        int at = Collections.binarySearch(answers, answer, Comparator.comparing(Vote::toString));
        answers.add(at < 0 ? -at - 1 : at, answer);
      }
    }
  }

  void add(AttemptId name, Shard.Read read, boolean served) {
    Query query = open.computeIfAbsent(name, _ -> new Query(read, read.client(), null));
    query.copies++;
    query.served |= served;
    readsByKey.add(read.part(), name, query);
  }

  void add(AttemptId name, Shard.Request request, Ref<Shard.Reply> client, ModelScan modelScan) {
    open.computeIfAbsent(name, _ -> new Query(request, client, modelScan)).copies++;
    surveys.putIfAbsent(name, modelScan);
  }

  /**
   * The reads of a quorum check share an attempt, so all but the first are filed by their slots.
   */
  AttemptId nameOf(Shard.Read read) {
    int slot = read.part().slot();
    AttemptId bySlot = ShardModel.jointReadName(read.attempt(), slot);
    Query first = open.get(read.attempt());
    boolean isTaken =
        first != null && first.request instanceof Shard.Read other && other.part().slot() != slot;
    return isTaken || open.containsKey(bySlot) ? bySlot : read.attempt();
  }

  void letAwaitFunds(AttemptId read) {
    open.get(read).awaitsFunds = true;
  }

  void forget(AttemptId name) {
    Query query = open.remove(name);
    surveys.remove(name);
    if (query != null && query.request instanceof Shard.Read read) {
      readsByKey.remove(read.part(), name);
    }
  }

  /** Lets the reads that a change may have affected see the shard as it is now. */
  void look(
      Predicate<Subtransaction> affected, Function<Subtransaction, Optional<Vote>> certainVote) {
    open.forEach(
        (name, query) -> {
          if (query.request instanceof Shard.Read read && affected.test(read.part())) {
            query.look(certainVote);
          }
        });
  }

  /** The same after the decision on a part. The reads of a hot key are many, and mostly alike. */
  void lookAfter(Subtransaction decided, Function<Subtransaction, Optional<Vote>> certainVote) {
    var known = new HashMap<Subtransaction, Optional<Vote>>();
    readsByKey.forEachMeeting(
        decided,
        it -> it.look(subtransaction -> known.computeIfAbsent(subtransaction, certainVote)));
  }

  void lookFor(AttemptId read, Function<Subtransaction, Optional<Vote>> certainVote) {
    open.get(read).look(certainVote);
  }

  Collection<ModelScan> surveys() {
    return surveys.values();
  }

  void offer(Actions actions, SplitLineage splitLineage, ShardContents shardContents) {
    for (AttemptId name : actions.among(AttemptId.class, open.keySet())) {
      Query query = open.get(name);
      if (query.request instanceof Shard.Read read) {
        offerRead(actions, name, read, query.answers, splitLineage);
      } else {
        offerSurvey(actions, name, splitLineage, shardContents);
      }
    }
  }

  private void offerRead(
      Actions actions,
      AttemptId name,
      Shard.Read read,
      List<Vote> answers,
      SplitLineage splitLineage) {

    int slot = read.part().slot();
    BiFunction<Vote, Context, Shard.Reply> voted =
        (vote, it) ->
            new Shard.Voted(read.attempt(), slot, vote, splitLineage.anyPosition(slot, it));
    if (!answers.isEmpty()) {
      actions.will("answer " + name, it -> answer(name, voted.apply(it.choose(answers), it), it));
    }
    actions.mishap(
        "be too busy for " + name, it -> answer(name, voted.apply(Vote.Refused.BUSY, it), it));
    if (open.get(name).awaitsFunds) {
      actions.may(
          "reserve funds for " + name,
          it -> answer(name, voted.apply(Vote.Refused.FUNDS_RESERVED, it), it));
      actions.mishap(
          "take " + name + " for a copy",
          it -> answer(name, voted.apply(Vote.Refused.CONFLICT, it), it));
    }
  }

  /** A survey covers the slots of whichever shard owned its slot when it was taken. */
  private void offerSurvey(
      Actions actions, AttemptId name, SplitLineage splitLineage, ShardContents shardContents) {
    Query query = open.get(name);
    int slot =
        query.request instanceof Shard.Scan scan
            ? scan.slot()
            : ((Shard.Count) query.request).slot();
    for (SlotRange slotRange : splitLineage.spansWith(slot)) {
      if (query.modelScan.isReadyFor(slotRange)) {
        Function<Context, Shard.Reply> reply =
            query.request instanceof Shard.Scan scan
                ? it -> query.modelScan.page(scan, slotRange, shardContents, it)
                : it -> query.modelScan.counted(name, slotRange, shardContents, it);
        actions.will(
            "answer " + name + " for " + slotRange, it -> answer(name, reply.apply(it), it));
      }
    }
  }

  private void answer(AttemptId name, Shard.Reply reply, Context context) {
    Query query = open.get(name);
    context.send(query.client, reply);
    if (--query.copies == 0) {
      forget(name);
    }
  }
}
