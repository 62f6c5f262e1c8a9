package dev.piecewise.runner;

import dev.piecewise.runner.worker.Found;
import java.util.List;

/** The least that can be selected, timed and put in a job. */
sealed interface Case {
  /** Such as {@code store/table/PagesTest.aMethod[a case]}. */
  String name();

  /** The names under which the table of times may have it: its own, and then ever wider ones. */
  default List<String> keys() {
    return List.of(name());
  }

  /** A test of JUnit's. */
  record Test(MavenModule module, Found found) implements Case {
    String className() {
      return module.name() + "/" + found.owner();
    }

    String methodName() {
      return className() + "." + found.method();
    }

    @Override
    public String name() {
      return found.label().isEmpty() ? methodName() : methodName() + "[" + found.label() + "]";
    }

    @Override
    public List<String> keys() {
      return found.label().isEmpty()
          ? List.of(name(), className())
          : List.of(name(), methodName(), className());
    }
  }

  /** A program that passes by exiting with 0. */
  record Script(String name, List<String> command) implements Case {}

  /** A script that shows an open bug, and so is expected to fail. */
  record KnownIssue(String name, int usualSeconds, List<String> command) implements Case {}
}
