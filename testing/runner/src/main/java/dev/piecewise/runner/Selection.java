package dev.piecewise.runner;

import java.util.List;

/** Which tests the user has asked for. */
record Selection(List<String> names, List<String> exceptions, boolean quick, boolean alsoLong) {
  private static final double QUICK_CORE_SECONDS = 12;

  List<Case> from(List<Case> all, Packer packer) {
    return all.stream()
        .filter(test -> names.isEmpty() || names.stream().anyMatch(test.name()::contains))
        .filter(test -> exceptions.stream().noneMatch(test.name()::contains))
        .filter(test -> alsoLong || !(test instanceof Case.Test it && it.found().isLong()))
        .filter(test -> !quick || isQuick(packer.alone(test)))
        .toList();
  }

  private static boolean isQuick(Job job) {
    return job.needs().quick() || job.seconds() * job.needs().cores() <= QUICK_CORE_SECONDS;
  }
}
