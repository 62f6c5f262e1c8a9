package dev.piecewise.runtime;

import static dev.piecewise.runtime.Puppet.ON_LOOP;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StagesTest {
  private final Queue<Input> out = new ArrayDeque<>();
  private final Stages stages = new Stages(out);
  private final List<Cell> cells = IntStream.range(0, 8).mapToObj(StagesTest::cell).toList();

  @Test
  void inputsOfOneKindComeTogether() {
    List<Input> inputs = List.of(letter(0, 7), letter(1, 8), letter(2, 7), letter(3, 8));
    inputs.forEach(stages::add);
    stages.flush();
    assertThat(out).containsExactly(inputs.get(0), inputs.get(2), inputs.get(1), inputs.get(3));
  }

  @Test
  void eachMachineKeepsItsOrderAndNothingPassesAChore() {
    var random = new Random(1);
    var inputs = new ArrayList<Input>();
    for (int i = 0; i < 20_000; i++) {
      inputs.add(
          random.nextInt(300) == 0
              ? new Input.Chore(new Thread())
              : letter(random.nextInt(cells.size()), random.nextInt(50)));
      stages.add(inputs.getLast());
      if (random.nextInt(100) == 0) {
        stages.flush();
      }
    }
    stages.flush();
    for (Cell cell : cells) {
      assertThat(concerning(cell, List.copyOf(out))).isEqualTo(concerning(cell, inputs));
    }
  }

  private static List<Input> concerning(Cell cell, List<Input> inputs) {
    return inputs.stream()
        .filter(input -> !(input instanceof Input.Letter letter) || letter.to() == cell)
        .toList();
  }

  private Input letter(int cell, int kind) {
    return new Input.Letter(cells.get(cell), kind, new byte[0], 0, 0);
  }

  private static Cell cell(int number) {
    var services = new Services(0, null, null, null, null, Optional.empty());
    return new Cell(ON_LOOP.at(0, "cell" + number), null, null, services);
  }
}
