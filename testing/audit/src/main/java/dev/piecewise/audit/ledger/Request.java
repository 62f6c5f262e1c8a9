package dev.piecewise.audit.ledger;

/** A transfer or a read, from the moment it should be sent until its final answer. */
final class Request {
  private static final long READ = -1;

  /** The transfer's number in the script. */
  final long number;

  final byte[] command;

  /** The intended send time, from which its wait runs however late the lane was. */
  final long intendedNanos;

  /** Which of the hottest accounts it touches, a bit for each. */
  final int heat;

  /** How often it has been queued for sending. Whatever was planned for an earlier try is void. */
  int tries;

  int lastNode = -1;
  boolean finished;

  private Request(long number, byte[] command, long intendedNanos, int heat) {
    this.number = number;
    this.command = command;
    this.intendedNanos = intendedNanos;
    this.heat = heat;
  }

  static Request transfer(long number, byte[] command, long intendedNanos, int heat) {
    return new Request(number, command, intendedNanos, heat);
  }

  static Request read(byte[] command, long intendedNanos, int heat) {
    return new Request(READ, command, intendedNanos, heat);
  }

  boolean isRead() {
    return number == READ;
  }

  /** One sending of a request. */
  record Try(Request request, int count, long sentNanos) {
    boolean isLatest() {
      return !request.finished && request.tries == count;
    }
  }
}
