package dev.piecewise.checker;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
  default List<ModelImplementation> counterparts() {
    return List.of();
  }

  /** It may also build checks that are not listed. Those run only by their full names. */
  default Optional<Check> find(String name) {
    return Optional.ofNullable(byName(checks()).get(name));
  }

  /** A check that a suite finds, or that one of its plans rests on. */
  static Optional<Check> checkOf(Suite suite, String name) {
    return suite
        .find(name)
        .or(
            () ->
                suite.plans().stream()
                    .flatMap(plan -> plan.checks().stream())
                    .filter(check -> check.name().equals(name))
                    .findFirst());
  }

  /**
   * Plans, traces and remembered verdicts all know a check by its name.
   *
   * @throws CompositionError if two have the same
   */
  static Map<String, Check> byName(List<Check> checks) {
    var named = new LinkedHashMap<String, Check>();
    for (Check check : checks) {
      if (named.put(check.name(), check) != null) {
        throw new CompositionError("Two checks are called %s. Rename one of them.", check.name());
      }
    }
    return named;
  }

  /** Every suite on the class path. */
  static List<Suite> all() {
    return ServiceLoader.load(Suite.class).stream()
        .map(ServiceLoader.Provider::get)
        .sorted(Comparator.comparing(suite -> suite.getClass().getName()))
        .toList();
  }
}
