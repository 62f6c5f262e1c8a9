package dev.piecewise.runner;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Puts tests into jobs: long enough to repay a JVM's start, and short enough to end together. */
record Packer(List<Needs.Rule> rules, Times times) {
  private static final Cost OF_A_NEW_CLUSTER = new Cost(60, 40, 4_000);
  private static final Cost OF_A_NEW_BATCH_TEST = new Cost(5, 15, 4_000);
  private static final Cost OF_A_NEW_UNIT_TEST = new Cost(1, 1, 2_000);
  private static final double SHORTEST_JOB_SECONDS = 10;
  private static final double LONGEST_JOB_SECONDS = 60;

  /** Only tests that have the same of this may share a JVM. */
  private record Kind(MavenModule module, Needs needs, boolean large) {}

  Job alone(Case test) {
    Needs needs = Needs.of(test.name(), rules);
    return new Job(List.of(test), needs, times.of(test).orElseGet(() -> guess(test, needs)));
  }

  private static Cost guess(Case test, Needs needs) {
    if (test instanceof Case.KnownIssue issue) {
      return new Cost(issue.usualSeconds(), issue.usualSeconds(), OF_A_NEW_CLUSTER.mebibytes());
    }
    if (needs.batch()) {
      return OF_A_NEW_BATCH_TEST;
    }
    return needs.isCluster() ? OF_A_NEW_CLUSTER : OF_A_NEW_UNIT_TEST;
  }

  List<Job> pack(List<Case> tests, int cores) {
    Map<Object, Job> inseparable = new LinkedHashMap<>();
    for (Case test : tests) {
      Object key = test instanceof Case.Test it && it.found().sharesState() ? it.className() : test;
      inseparable.merge(key, alone(test), Packer::joined);
    }
    double coreSeconds =
        inseparable.values().stream().mapToDouble(job -> job.seconds() * job.needs().cores()).sum();
    double limit = Math.clamp(coreSeconds / cores / 4, SHORTEST_JOB_SECONDS, LONGEST_JOB_SECONDS);

    var jobs = new ArrayList<Job>();
    var filling = new LinkedHashMap<Kind, Job>();
    for (Job part : inseparable.values()) {
      if (part.cases().getFirst() instanceof Case.Test test && part.seconds() < limit) {
        var kind = new Kind(test.module(), part.needs(), part.cost().mebibytes() > 5_000);
        Job open = filling.get(kind);
        if (open != null && open.seconds() + part.seconds() > limit) {
          jobs.add(filling.remove(kind));
        }
        filling.merge(kind, part, Packer::joined);
      } else {
        jobs.add(part);
      }
    }
    jobs.addAll(filling.values());
    return jobs;
  }

  private static Job joined(Job first, Job second) {
    var cases = new ArrayList<>(first.cases());
    cases.addAll(second.cases());
    return new Job(cases, first.needs(), first.cost().then(second.cost()));
  }
}
