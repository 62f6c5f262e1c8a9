package dev.piecewise.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Elapsed milliseconds, which go on while the machine is suspended and ignore a wall clock that is
 * set. The monotonic clock stands still during a suspension. So whenever the wall clock has moved
 * against it, Linux is asked for the time since it booted, which tells the two cases apart.
 */
public final class Uptime implements LongSupplier {
  public static final Uptime SYSTEM =
      new Uptime(() -> System.nanoTime() / 1_000_000, System::currentTimeMillis, Uptime::sinceBoot);

  private static final long NOTICED_MILLIS = 250;

  /** How far the wall clock and the time since booting were ahead of the monotonic clock. */
  private record Leads(long wall, long boot) {}

  private final LongSupplier monotonic;
  private final LongSupplier wall;
  private final Supplier<OptionalLong> sinceBoot;
  private volatile Leads leads;

  Uptime(LongSupplier monotonic, LongSupplier wall, Supplier<OptionalLong> sinceBoot) {
    this.monotonic = monotonic;
    this.wall = wall;
    this.sinceBoot = sinceBoot;
    leads = measure(new Leads(0, 0));
  }

  @Override
  public long getAsLong() {
    long now = monotonic.getAsLong();
    Leads known = leads;
    if (Math.abs(wall.getAsLong() - now - known.wall()) > NOTICED_MILLIS) {
      known = measure(known);
      leads = known;
    }
    return now + known.boot();
  }

  /** A pause between the readings would pass for a lead, so they are then taken again. */
  private Leads measure(Leads before) {
    while (true) {
      long now = monotonic.getAsLong();
      long wallLead = wall.getAsLong() - now;
      OptionalLong booted = sinceBoot.get();
      if (monotonic.getAsLong() - now <= NOTICED_MILLIS) {
        return new Leads(wallLead, booted.isPresent() ? booted.getAsLong() - now : before.boot());
      }
    }
  }

  private static OptionalLong sinceBoot() {
    try {
      String seconds = Files.readString(Path.of("/proc/uptime")).split(" ", 2)[0];
      return OptionalLong.of(Math.round(1_000 * Double.parseDouble(seconds)));
    } catch (IOException | NumberFormatException _) {
      return OptionalLong.empty();
    }
  }
}
