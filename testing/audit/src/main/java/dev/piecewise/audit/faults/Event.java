package dev.piecewise.audit.faults;

import java.util.Locale;

/**
 * A fault or a change of placement, in seconds by the history's clock.
 *
 * @param kind a {@link Fault}, or any word for one that came by other means
 * @param stallMs the ledger's longest wait from its start until the next fault's, or null
 */
public record Event(String kind, String detail, double from, double to, Double stallMs) {
  public Event withStall(double millis) {
    return new Event(kind, detail, from, to, millis);
  }

  @Override
  public String toString() {
    return String.format(Locale.ROOT, "%7.1f s  %5.1f s  %-20s %s", from, to - from, kind, detail);
  }
}
