package dev.piecewise.audit.trial;

import dev.piecewise.audit.faults.Event;
import dev.piecewise.audit.history.Violation;
import dev.piecewise.audit.ledger.Verdict;
import java.util.List;
import java.util.Map;

/**
 * All that a run saw besides its history. It is saved too, so the run can be judged again.
 *
 * @param seconds how long the load went on
 * @param retentionSeconds the cluster's; null in the record of an older version
 * @param changes the splits, moves and changes of membership that ran behind the faults
 * @param unavailable the kinds of fault that were left out, each with what it would take
 * @param missed the kinds that found nothing to hit
 * @param ledger null if the run was cut short
 * @param breaches violations that no exchange shows
 */
record Run(
    long seed,
    long beganUnixMillis,
    double seconds,
    Integer retentionSeconds,
    List<Event> faults,
    List<Event> changes,
    Map<String, String> unavailable,
    List<String> missed,
    Verdict ledger,
    List<Timeline.Point> ledgerTimeline,
    List<Violation> breaches) {}
