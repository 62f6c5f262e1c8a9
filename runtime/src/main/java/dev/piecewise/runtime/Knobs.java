package dev.piecewise.runtime;

import java.nio.file.Files;
import java.nio.file.Path;

/** A trial's settings, which change between the steps of one benchmark. */
final class Knobs {
  static volatile long round;
  static volatile int arrivals = 256;
  static volatile boolean syncWakes;

  static {
    Thread.ofPlatform().daemon().start(() -> {
      while (true) {
        try {
          Thread.sleep(200);
          String[] words = Files.readString(Path.of("/tmp/knobs")).strip().split(",");
          round = 1000L * Integer.parseInt(words[0]);
          arrivals = Integer.parseInt(words[1]);
          syncWakes = words.length > 2;
        } catch (Exception _) {
          // There are none yet.
        }
      }
    });
  }
}
