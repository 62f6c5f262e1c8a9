package dev.piecewise.checker;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;

/**
 * A team's checks. It has a public constructor without arguments, and is named in {@code
 * META-INF/services/dev.piecewise.checker.Suite}.
 */
public interface Suite {
  List<Check> checks();

  default List<Plan> plans() {
    return List.of();
  }

  /**
   * How to build this team's real pieces for models of any size. A model that some check refines
   * just as it is used needs none.
   */
  default List<Counterpart> counterparts() {
    return List.of();
  }

  default Optional<Check> find(String name) {
    return checks().stream().filter(check -> check.name().equals(name)).findFirst();
  }

  /** Every suite on the class path. */
  static List<Suite> all() {
    return ServiceLoader.load(Suite.class).stream()
        .map(ServiceLoader.Provider::get)
        .sorted(Comparator.comparing(suite -> suite.getClass().getName()))
        .toList();
  }
}
