package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Cursors;
import dev.piecewise.store.contracts.shard.Part;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The reads, scans and counts that a modelled shard has yet to answer. Each gathers every answer
 * that was right at some moment since it came, which spares the model a hidden choice of moment.
 */
final class Queries {
  private final SortedMap<Attempt, Query> open = new TreeMap<>();

  private static final class Query {
    final Shard.Request request;
    final Ref<Shard.Reply> client;
    final List<Vote> answers = new ArrayList<>();

    /** Null for a read. */
    final Survey survey;

    /** Each copy of the request may get an answer. */
    int copies;

    Query(Shard.Request request, Ref<Shard.Reply> client, Survey survey) {
      this.request = request;
      this.client = client;
      this.survey = survey;
    }
  }

  void add(Shard.Read read) {
    open.computeIfAbsent(read.attempt(), _ -> new Query(read, read.client(), null)).copies++;
  }

  void add(Attempt name, Shard.Request request, Ref<Shard.Reply> client, Survey survey) {
    open.computeIfAbsent(name, _ -> new Query(request, client, survey)).copies++;
  }

  void forget(Attempt name) {
    open.remove(name);
  }

  /** Lets the reads that a change may have affected see the shard as it is now. */
  void look(Predicate<Part> affected, Function<Part, Optional<Vote>> certainVote) {
    for (Query query : open.values()) {
      if (query.request instanceof Shard.Read read && affected.test(read.part())) {
        Optional<Vote> vote = certainVote.apply(read.part());
        if (vote.isPresent() && !query.answers.contains(vote.get())) {
          query.answers.add(vote.get());
          query.answers.sort(Comparator.comparing(Vote::toString));
        }
      }
    }
  }

  Collection<Survey> surveys() {
    return open.values().stream().map(it -> it.survey).filter(it -> it != null).toList();
  }

  void offer(Actions actions, ShardMap map, Contents contents) {
    for (Attempt name : actions.among(Attempt.class, open.keySet())) {
      Query query = open.get(name);
      if (query.request instanceof Shard.Read read) {
        offerRead(actions, read, query.answers);
      } else if (query.survey.isReady()) {
        actions.will("answer " + name, it -> answer(name, survey(name, map, contents, it), it));
      }
    }
  }

  private void offerRead(Actions actions, Shard.Read read, List<Vote> answers) {
    Attempt name = read.attempt();
    Function<Vote, Shard.Reply> voted = vote -> new Shard.Voted(name, read.part().slot(), vote);
    if (!answers.isEmpty()) {
      actions.will("answer " + name, it -> answer(name, voted.apply(it.choose(answers)), it));
    }
    actions.mishap(
        "be too busy for " + name, it -> answer(name, voted.apply(Vote.Refused.BUSY), it));
  }

  private Shard.Reply survey(Attempt name, ShardMap map, Contents contents, Context context) {
    Query query = open.get(name);
    if (query.request instanceof Shard.Scan scan) {
      long end = Cursors.startOf(map.rangeOf(Cursors.slotOf(scan.cursor())).last() + 1);
      return query.survey.page(scan, end, contents, context);
    }
    return query.survey.counted(name, contents, context);
  }

  private void answer(Attempt name, Shard.Reply reply, Context context) {
    Query query = open.get(name);
    context.send(query.client, reply);
    if (--query.copies == 0) {
      open.remove(name);
    }
  }
}
