package dev.piecewise.checker.refine;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.refine.ModelStates.Option;
import dev.piecewise.checker.refine.ModelStates.Transition;
import dev.piecewise.checker.step.ObservedEvent;
import dev.piecewise.checker.step.RefinementState;
import dev.piecewise.checker.step.ViolationFound;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;

/**
 * Looks for one way in which a model explains a run, where an {@link SubsetAutomaton} keeps them
 * all. It takes hidden steps as late as it can, and goes back only when it is stuck. If that fails
 * the acceptor decides, so a witness never raises an alarm of its own. It may miss that some other
 * model state would reject an input.
 *
 * <p>Each object is the place after some events of a run. Runs that begin alike share their places,
 * and must be on one thread.
 */
final class WitnessSearch implements RefinementState {
  private static final int MOST_TRIES = 3_000;
  private static final int CANDIDATES_LEARNT_FROM = 32;

  /** Going back by so many events is as promising as one more hidden step here. */
  private static final double EVENTS_PER_HIDDEN_STEP = 6;

  /**
   * Something that is still to be tried from a candidate.
   *
   * @param detours how many hidden steps and second choices lead to it at this place
   * @param untried null at the first try, and then the steps of its own that may still fit
   */
  private record Lead(Candidate candidate, int detours, List<Option> untried, int order) {}

  private static final Comparator<Lead> NEAREST_AND_NEWEST =
      (one, other) ->
          one.detours != other.detours ? one.detours - other.detours : other.order - one.order;

  private final SubsetAutomaton subsetAutomaton;
  private final MatchCache matchCache;

  /** Null at the first place, where every candidate is known. */
  private final WitnessSearch before;

  /** The real step that the event before this place belongs to, its index, and all its places. */
  private final RealStep step;

  private final int at;
  private final List<WitnessSearch> places;

  /** At the first place, the acceptor's own state. */
  private final RefinementState exact;

  private final Set<Candidate> known = new HashSet<>();
  private final List<Lead> reached = new ArrayList<>();

  /** Candidates here whose hidden steps are untried. */
  private final PriorityQueue<Lead> unexpanded = new PriorityQueue<>(2, NEAREST_AND_NEWEST);

  /** Candidates of the place before that may yet lead here, and how many have been listed. */
  private final PriorityQueue<Lead> arriving = new PriorityQueue<>(2, NEAREST_AND_NEWEST);

  private int listed;

  WitnessSearch(
      SubsetAutomaton subsetAutomaton,
      MatchCache matchCache,
      RefinementState exact,
      Set<Candidate> all) {
    this.subsetAutomaton = subsetAutomaton;
    this.matchCache = matchCache;
    this.exact = exact;
    before = null;
    step = null;
    at = 0;
    places = null;
    all.forEach(candidate -> reached.add(new Lead(candidate, 0, null, reached.size())));
  }

  private WitnessSearch(WitnessSearch before, RealStep step, List<WitnessSearch> places) {
    subsetAutomaton = before.subsetAutomaton;
    matchCache = before.matchCache;
    exact = null;
    this.before = before;
    this.step = step;
    this.places = places;
    at = places.size();
  }

  @Override
  public RefinementState after(List<ObservedEvent> sightings) {
    List<ObservedEvent> visible = subsetAutomaton.visiblePart(sightings);
    if (visible.isEmpty()) {
      return this;
    }
    var next = new RealStep(visible);
    var chain = new ArrayList<WitnessSearch>(visible.size());
    while (chain.size() < visible.size()) {
      chain.add(new WitnessSearch(chain.isEmpty() ? this : chain.getLast(), next, chain));
    }
    WitnessSearch end = chain.getLast();
    try {
      end.search();
      if (end.reached.isEmpty() && end.learnFromAllSteps(this)) {
        end.reopen();
        end.search();
      }
    } catch (ViolationFound _) {
      return end.askAcceptor();
    }
    return end.reached.isEmpty() ? end.askAcceptor() : end;
  }

  private void search() {
    int tries = 0;
    while (reached.isEmpty() && tries < MOST_TRIES && tryOnce()) {
      tries++;
    }
  }

  /**
   * The cache never offers a step of a kind that it has seen to show only other things, and so
   * cannot learn better by itself. Returns whether the nearest candidates have taught it any.
   */
  private boolean learnFromAllSteps(WitnessSearch from) {
    int before = matchCache.knownEffects();
    for (WitnessSearch place : Stream.concat(Stream.of(from), places.stream()).toList()) {
      place.reached.stream()
          .limit(CANDIDATES_LEARNT_FROM)
          .map(lead -> lead.candidate.state().options())
          .filter(Objects::nonNull)
          .forEach(options -> options.forEach(matchCache::tryOut));
    }
    return matchCache.knownEffects() > before;
  }

  /** Makes every candidate on the way to this place a lead again. */
  private void reopen() {
    for (WitnessSearch place = this; place.before != null; place = place.before) {
      place.listed = 0;
      place.arriving.clear();
      place.unexpanded.clear();
      place.unexpanded.addAll(place.reached);
    }
  }

  /** Follows the most promising lead on the way to this place. Returns false if none is left. */
  private boolean tryOnce() {
    WitnessSearch best = null;
    boolean arrives = false;
    double least = Double.MAX_VALUE;
    double distance = 0;
    for (WitnessSearch place = this;
        place.before != null && distance < least;
        place = place.before) {
      if (!place.unexpanded.isEmpty() && place.unexpanded.peek().detours + 1 + distance < least) {
        best = place;
        arrives = false;
        least = place.unexpanded.peek().detours + 1 + distance;
      }
      distance += 1 / EVENTS_PER_HIDDEN_STEP;
      while (place.listed < place.before.reached.size()) {
        place.arriving.add(place.before.reached.get(place.listed++));
      }
      if (!place.arriving.isEmpty() && place.arriving.peek().detours + distance <= least) {
        best = place;
        arrives = true;
        least = place.arriving.peek().detours + distance;
      }
    }
    if (best != null && arrives) {
      best.arrive(best.arriving.remove());
    } else if (best != null) {
      best.expand(best.unexpanded.remove());
    }
    return best != null;
  }

  private void arrive(Lead lead) {
    ObjIntConsumer<Candidate> sink = (next, explained) -> places.get(explained - 1).add(next, 0);
    Candidate from = lead.candidate;
    List<Option> options = step.isOwnDoing(at) ? from.state().options() : null;
    if (lead.untried == null && step.events.get(at).event() instanceof Event.Crashed) {
      // It seldom has to cut one of the model's own steps, and there are many of those.
      step.follow(from.renaming(), from.state().onMere(step.crash), at, sink);
      arriving.add(new Lead(from, lead.detours + 1, List.of(), lead.order));
      return;
    } else if (options == null) {
      step.follow(from, at, sink);
      return;
    }
    List<Option> untried =
        lead.untried != null
            ? lead.untried
            : matchCache.likelyCauses(options, step.events.get(at).event());
    for (int index = 0; index < untried.size(); index++) {
      if (step.follow(from.renaming(), matchCache.tryOut(untried.get(index)), at, sink)) {
        if (index + 1 < untried.size()) {
          arriving.add(
              new Lead(
                  from, lead.detours + 1, untried.subList(index + 1, untried.size()), lead.order));
        }
        return;
      }
    }
  }

  private void expand(Lead lead) {
    List<Option> options = lead.candidate.state().options();
    Renaming renaming = lead.candidate.renaming();
    if (options == null) {
      lead.candidate
          .state()
          .hidden()
          .forEach(next -> add(new Candidate(next, renaming), lead.detours + 1));
      return;
    }
    for (Option option : options) {
      if (matchCache.mayBeHidden(option)) {
        for (Transition transition : matchCache.tryOut(option)) {
          if (transition.shown().isEmpty()) {
            add(new Candidate(transition.target(), renaming), lead.detours + 1);
          }
        }
      }
    }
  }

  private void add(Candidate candidate, int detours) {
    if (known.add(candidate)) {
      var lead = new Lead(candidate, detours, null, reached.size());
      reached.add(lead);
      unexpanded.add(lead);
    }
  }

  private RefinementState askAcceptor() {
    var steps = new ArrayDeque<RealStep>();
    WitnessSearch place = this;
    for (; place.before != null; place = place.before) {
      if (place.at == 0) {
        steps.addFirst(place.step);
      }
    }
    RefinementState all = place.exact;
    for (RealStep each : steps) {
      all = all.after(each.events);
    }
    return subsetAutomaton.witness(all, matchCache);
  }
}
