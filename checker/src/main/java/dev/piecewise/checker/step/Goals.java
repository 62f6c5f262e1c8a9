package dev.piecewise.checker.step;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Condition;
import dev.piecewise.checker.Search;
import java.util.ArrayList;
import java.util.List;

/**
 * What a check must reach, each under a name that no other has. A goal is a {@link Condition}, a
 * {@link Search.Staged} for that stage's goal, or the name of a mark.
 */
public final class Goals {
  private final List<Object> goals = new ArrayList<>();
  private final List<String> names = new ArrayList<>();

  public Goals(Check check) {
    check.goals().forEach(goal -> add(goal, goal.name()));
    addStages(check.search());
    check.marks().forEach(mark -> add(mark, mark));
  }

  private void addStages(Search search) {
    if (search instanceof Search.Staged staged) {
      addStages(staged.finder());
      add(staged, staged.goal().name());
    }
  }

  private void add(Object goal, String declared) {
    if (!goals.contains(goal)) {
      String name = declared;
      for (int rank = 2; names.contains(name); rank++) {
        name = declared + " (" + rank + ")";
      }
      goals.add(goal);
      names.add(name);
    }
  }

  public List<String> names() {
    return List.copyOf(names);
  }

  public Object named(String name) {
    return goals.get(names.indexOf(name));
  }

  public String nameOf(Object goal) {
    return names.get(goals.indexOf(goal));
  }
}
