package dev.piecewise.runner.worker;

import java.util.List;

/**
 * The end of a test or of a container of tests.
 *
 * @param seconds by the clock, since the worker's last event
 * @param cpuSeconds of the worker and of the processes that it has waited for, since that event
 * @param detail the stack trace of a failure, or the reason for a skip
 */
public record Event(
    String id,
    String label,
    boolean isTest,
    Status status,
    double seconds,
    double cpuSeconds,
    String detail) {
  public enum Status {
    PASSED,
    FAILED,
    SKIPPED
  }

  String toLine() {
    return Lines.join(id, label, isTest, status, seconds, cpuSeconds, detail);
  }

  public static Event parse(String line) {
    List<String> fields = Lines.split(line);
    return new Event(
        fields.get(0),
        fields.get(1),
        Boolean.parseBoolean(fields.get(2)),
        Status.valueOf(fields.get(3)),
        Double.parseDouble(fields.get(4)),
        Double.parseDouble(fields.get(5)),
        fields.get(6));
  }
}
