package dev.piecewise.examples.microraft.driver;

import dev.piecewise.checker.drive.Linearizable.Effect;

/** The model: one number, which is 0 at first. */
final class Register {
  sealed interface Operation {}

  record Write(int value) implements Operation {
    @Override
    public String toString() {
      return "write " + value;
    }
  }

  record Read() implements Operation {
    @Override
    public String toString() {
      return "read";
    }
  }

  private Register() {}

  static Effect<Integer> apply(int value, Operation operation) {
    return switch (operation) {
      case Write write -> new Effect<>(write.value, "done");
      case Read _ -> new Effect<>(value, value);
    };
  }
}
