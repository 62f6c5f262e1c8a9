package dev.piecewise.machine;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.LongAdder;

/** Throw-away switches and counts, kept in the folder TRIAL_DIR. */
public enum Trial {
  SYNC(0), LOOKUPS(5), LOOKPCT(0), FLOOR(0), SHARDFLOOR(0), BUDGET(150), OUTCOMES(0), GIVE(0),
  ANSWER(0), REFUSALS(6), REST(10), NEWEST(0), SHED(1), ROUND(0), WAIT(2), TIMELY(3), LITTLE(0),
  BACKLOG(12), PROBE(6), RICH(0), END(0), FIXED(0), T(0), M(2), DECAY(64), WAY(0), HELD(40), A(0), B(0), C(0), D(0), E(0);

  public enum Count {
    txn, read, copy, look, door, queue, early, out, outMs, outLate, ticks, permits, inUse, shed,
    waiting, shardQ, delay, running, retry, funds, readMs, readLate, reads, txnMs, txnLate, txns,
    admitMs, eLook, eFunds, eCommit, eRead, eGive, eAge, budget, base;
    private final LongAdder sum = new LongAdder();

    public void add(long n) {
      sum.add(n);
    }
  }

  private final int usual;
  private volatile int value;

  Trial(int usual) {
    this.usual = usual;
    value = usual;
  }

  public int get() {
    return value;
  }

  public boolean on() {
    return value != 0;
  }

  private static void set(String text) {
    for (Trial each : values()) {
      int value = each.usual;
      for (String word : text.trim().split("[ ,]+")) {
        if (word.startsWith(each.name() + "=")) {
          value = Integer.parseInt(word.substring(each.name().length() + 1));
        }
      }
      each.value = value;
    }
  }

  static {
    set(System.getenv().getOrDefault("TRIAL", ""));
    String dir = System.getenv("TRIAL_DIR");
    if (dir != null) {
      Thread.ofPlatform().daemon().name("trial").start(() -> {
        Path out = Path.of(dir, "counts-" + ProcessHandle.current().pid());
        String last = "";
        for (int n = 0; ; n++) {
          try {
            Thread.sleep(25);
            String text = Files.readString(Path.of(dir, "switches"));
            if (!text.equals(last)) {
              set(last = text);
            }
            if (n % 4 == 0) {
              var line = new StringBuilder().append(System.currentTimeMillis());
              for (Count count : Count.values()) {
                line.append(' ').append(count).append('=').append(count.sum.sumThenReset());
              }
              Files.writeString(out, line.append('\n'), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
            }
          } catch (Exception e) {
            last = "";
          }
        }
      });
    }
  }
}
