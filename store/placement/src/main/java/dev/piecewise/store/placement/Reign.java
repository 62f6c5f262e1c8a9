package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.log.Origin;
import dev.piecewise.store.contracts.placement.Chart;
import dev.piecewise.store.contracts.placement.Member;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.shard.Resharding;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The directory while it leads. Decisions are made on the register's draft, and nothing leaves this
 * node that is not committed. So a deposed leader only repeats what is true, or was.
 */
final class Reign {
  enum Reminder {
    TICK,
    RESEND
  }

  /** A host that waits to hear that the chart is fresh, and the confirmation that will show it. */
  private record Doubt(long incarnation, long known, long confirmation) {}

  private final PlacementSettings settings;
  private final Register register;
  private final Roll roll;
  private final TaskMonitor tasks;
  private final Keepers keepers;
  private final Clerk clerk;
  private final Foreman foreman;
  private final Planner planner;
  private final TreeMap<Integer, Doubt> doubts = new TreeMap<>();

  /** The nodes that have shown this reign no chart beyond its own. */
  private final TreeSet<Integer> inStep = new TreeSet<>();

  /**
   * Until it knows as much as its own host, it changes nothing: its log may have lost its end, and
   * a forced recovery has then waited until every host has what was lost.
   */
  private boolean abreast;

  Reign(Register register, PlacementSettings settings) {
    this.settings = settings;
    this.register = register;
    roll = new Roll(register, settings.patience());
    tasks = new TaskMonitor(register, roll, settings.patience());
    keepers = new Keepers(register);
    clerk = new Clerk(register, roll, tasks, keepers, settings);
    foreman = new Foreman(register, roll, tasks, settings);
    planner = new Planner(register, roll, tasks, settings);
  }

  void begin(Context context) {
    announce(register.committed().epoch(), context);
    context.setTimer(Reminder.TICK, settings.tick());
  }

  void take(Placement.Ask ask, Context context) {
    if (mayChange() && clerk.take(ask, context)) {
      planner.heed(ask.change());
      planner.plan(context);
    }
    register.flush(context);
  }

  void hear(Post.Report report, Context context) {
    tell(report.node(), report.known(), Optional.empty(), context);
    Member member = register.draft().member(report.node()).orElse(null);
    if (member == null || member.role() == Member.Role.REMOVED) {
      return;
    }
    // A host with a later chart may be ready for the epochs of another history.
    boolean isAhead = report.known() > register.draft().epoch();
    long ready = isAhead ? Chart.NONE.epoch() : report.ready();
    boolean readier = roll.hear(report.node(), isAhead ? ready : report.known(), ready);
    if (!isAhead) {
      inStep.add(report.node());
    }
    if (!abreast && inStep.contains(context.self().node())) {
      abreast = true;
      order(context);
    }
    report
        .unsure()
        .ifPresent(incarnation -> doubt(report.node(), incarnation, report.known(), context));
    keepers.hear(report, context);
    if (!member.addresses().equals(report.addresses()) && mayChange()) {
      register.putMember(member.id(), report.addresses(), member.role());
      register.flush(context);
    }
    if (readier && abreast) {
      foreman.orderFor(report.node(), context);
    }
  }

  /** Any node that was absent had no later chart than the directory's nodes have now. */
  void beginEraIfDue(List<Origin> origins, Context context) {
    Chart chart = register.draft();
    Eras eras = register.draftEras().naming(origins, chart);
    if (!eras.equals(register.draftEras())
        && mayChange()
        && chart.members().stream()
            .filter(it -> it.role() == Member.Role.HOLDER || it.role() == Member.Role.DRAINED)
            .allMatch(it -> it.isAway() || inStep.contains(it.id()))) {
      context.mark("era begun");
      register.put(eras);
      register.flush(context);
    }
  }

  void hear(Post.StrayTables strays) {
    roll.noteTablesOf(strays.groups());
  }

  void hear(Post.Echo echo) {
    tasks.hear(echo);
  }

  void hear(Resharding.Report report, Context context) {
    if (report instanceof Resharding.Weight answer) {
      tasks.hear(answer, context);
      keepers.hear(answer, context);
    }
    if (abreast && foreman.hear(report, context)) {
      planner.plan(context);
    }
    register.flush(context);
  }

  /**
   * A leader that knows less than a host is deposed, and commits nothing more. Or else its log has
   * lost its end, in a forced recovery. Then it must not go on from the old chart, or hosts would
   * erase the shards that have moved since. But a host that lacks the present era has nothing to
   * add. It is sent the whole chart, with the proof that it needs to give up its own.
   */
  void recall(Post.Recalled host, Context context) {
    Chart chart = host.chart();
    Eras eras = register.draftEras();
    if (!eras.yieldsTo(host.eras(), chart)) {
      doubt(host.node(), host.incarnation(), Chart.NONE.epoch(), context);
    } else if (chart.epoch() >= register.draft().epoch() && chart.descendsFrom(register.draft())) {
      if (chart.epoch() > register.draft().epoch()) {
        context.mark("chart recalled");
        register.restore(chart);
      }
      register.put(host.eras());
      register.flush(context);
    }
  }

  /** The directory's own log has made the move of this epoch. */
  void moved(long epoch, Context context) {
    if (abreast) {
      foreman.directoryMoved(epoch, context);
      register.flush(context);
    }
  }

  void written(Context context) {
    long before = register.committed().epoch();
    Eras erasBefore = register.committedEras();
    List<Post.Relay> answers = register.written();
    if (register.committed().epoch() > before || !register.committedEras().equals(erasBefore)) {
      announce(before, context);
      order(context);
    }
    answers.forEach(answer -> Register.send(answer, context));
  }

  void confirmed(long number, Context context) {
    for (int node : List.copyOf(doubts.keySet())) {
      Doubt doubt = doubts.get(node);
      if (doubt.confirmation() <= number) {
        doubts.remove(node);
        tell(node, doubt.known(), Optional.of(doubt.incarnation()), context);
      }
    }
  }

  void remind(Reminder reminder, Context context) {
    switch (reminder) {
      case RESEND -> order(context);
      case TICK -> {
        roll.tick(register.draft().members().size());
        planner.tick();
        tasks.tick(context);
        hailTheSilent(context);
        if (mayChange()) {
          foreman.giveUpOnTheDead(context);
          planner.plan(context);
          Absences.review(register, roll, settings, context);
          register.flush(context);
        }
        context.setTimer(Reminder.TICK, settings.tick());
      }
    }
  }

  /** A node that has been away may know none of the nodes that now hold the directory. */
  private void hailTheSilent(Context context) {
    Chart chart = register.committed();
    chart.members().stream()
        .filter(
            member -> member.role() != Member.Role.REMOVED && roll.hasMissedAReport(member.id()))
        .forEach(member -> tell(member.id(), chart.epoch(), Optional.empty(), context));
  }

  private boolean mayChange() {
    return abreast && register.hasRoom();
  }

  private void order(Context context) {
    if (abreast && foreman.orderAll(context)) {
      context.setTimer(Reminder.RESEND, settings.resend());
    }
  }

  private void doubt(int node, long incarnation, long known, Context context) {
    Doubt before = doubts.get(node);
    if (before == null || before.incarnation() != incarnation) {
      doubts.put(node, new Doubt(incarnation, known, register.confirm(context)));
    } else if (known < before.known()) {
      doubts.put(node, new Doubt(incarnation, known, before.confirmation()));
    }
  }

  /** A removed node is told of its removal here, and by the hosts from then on. */
  private void announce(long since, Context context) {
    Post.News news = news(since, Optional.empty(), context);
    register.committed().members().stream()
        .filter(member -> member.role() != Member.Role.REMOVED || member.epoch() > since)
        .forEach(member -> context.send(Post.HOST.at(member.id()), news));
  }

  private void tell(int node, long since, Optional<Long> freshFor, Context context) {
    context.send(Post.HOST.at(node), news(since, freshFor, context));
  }

  private Post.News news(long since, Optional<Long> freshFor, Context context) {
    Chart chart = register.committed();
    Chart changes = chart.since(since);
    return new Post.News(
        chart.fingerprint(), changes, context.self().node(), freshFor, register.committedEras());
  }
}
