package dev.piecewise.runner;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;

/** Which tests the user has asked for. */
record Selection(List<String> names, List<String> exceptions, boolean quick, boolean alsoLong) {
  private static final double QUICK_CORE_SECONDS = 12;

  /** Listing takes seconds, so it is spared where each name says which modules have it. */
  List<MavenModule> modulesToList(List<MavenModule> all) throws IOException {
    var needed = new HashSet<MavenModule>();
    for (String name : names) {
      String start = name.split("[.\\[]", 2)[0];
      List<MavenModule> owners = start.matches(".*(/|Test).*") ? ownersOf(start, all) : List.of();
      needed.addAll(owners.isEmpty() ? all : owners);
    }
    return all.stream().filter(module -> names.isEmpty() || needed.contains(module)).toList();
  }

  private static List<MavenModule> ownersOf(String start, List<MavenModule> all)
      throws IOException {
    var owners = new ArrayList<MavenModule>();
    for (MavenModule module : all) {
      if (module.testSources().stream()
          .anyMatch(
              source -> (module.name() + "/" + MavenModule.classNameOf(source)).contains(start))) {
        owners.add(module);
      }
    }
    return owners;
  }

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
