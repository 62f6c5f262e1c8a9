package dev.piecewise.store.frontend.command;

import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.OptionalLong;

/** SLOWLOG, CONFIG and NODES, which the client's own node answers by itself. */
public sealed interface NodeRequest extends SessionRequest {
  @Override
  default List<String> words() {
    return List.of();
  }

  record SlowRequests(long count) implements NodeRequest {}

  record ListNodes() implements NodeRequest {}

  record SlowLogLength() implements NodeRequest {}

  record ResetSlowLog() implements NodeRequest {}

  record SetSlowLog(OptionalLong thresholdMicros, OptionalInt capacity) implements NodeRequest {}

  record GetSettings(List<Setting> settings) implements NodeRequest {}

  /** Redis's tools ask for the first three. */
  enum Setting {
    APPENDONLY,
    DATABASES,
    SAVE,
    SLOWLOG_LOG_SLOWER_THAN,
    SLOWLOG_MAX_LEN;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }
}
