package dev.piecewise.store.coordinator.checks;

import static dev.piecewise.store.coordinator.checks.CoordinatorWorkload.DATED_ID;
import static dev.piecewise.store.coordinator.checks.CoordinatorWorkload.DEADLINE_MILLIS;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.ModelImplementation;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.View;
import dev.piecewise.store.contracts.shard.model.ShardModel;
import dev.piecewise.store.contracts.store.Command.RunOnce;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.contracts.store.model.StoreModel;
import dev.piecewise.store.coordinator.Forwarding;
import java.util.List;
import java.util.stream.Stream;

/** The coordinator's checks: safety, refinement and progress, each exhaustive and deep. */
public final class CoordinatorChecks implements Suite {
  private static final Bounds TIGHT = Bounds.standard().timers(0).mishaps(0).inFlight(6);
  private static final Bounds LOOSE =
      Bounds.standard().crashes(3).damagedDisks(2).duplicates(12).mishaps(12).inFlight(80);

  private static final String COMMITTED = "answered Committed";
  private static final String DECLINED = "answered Declined";
  private static final String TRY_AGAIN = "answered TryAgain";
  private static final String IN_DOUBT = "answered InDoubt";
  private static final String ANSWERED_EARLY = "answered a shed client early";

  @Override
  public List<Check> checks() {
    return Stream.of(
            exhaustive(),
            deep(),
            admission(),
            forwarding(),
            List.of(DepartureCheck.check(), SilentShardCheck.check()),
            lengthy())
        .flatMap(List::stream)
        .toList();
  }

  @Override
  public List<ModelImplementation> counterparts() {
    return List.of(ModelImplementation.at(StoreModel.class, CoordinatorPieces::standingFor));
  }

  private static List<Check> exhaustive() {
    return List.of(
        CoordinatorScenario.small(CoordinatorWorkload.conflict())
            .resolving(0)
            .safety("safety.conflict")
            .reachesMark(COMMITTED, DECLINED, "retried")
            .search(Search.exhaustive(TIGHT.crashes(1))),
        CoordinatorScenario.small(CoordinatorWorkload.conflict())
            .resolving(1)
            .refinement("refines.conflict")
            .reachesMark(COMMITTED, DECLINED, "retried")
            .search(Search.exhaustive(TIGHT)),
        CoordinatorScenario.small(CoordinatorWorkload.oneTransfer())
            .resolving(1)
            .refinement("refines.crash")
            .reaches("a crash", view -> view.crashes() > 0)
            .reachesMark(COMMITTED)
            .search(Search.exhaustive(TIGHT.crashes(1))),
        CoordinatorScenario.small(CoordinatorWorkload.resentId())
            .resolving(0)
            .refinement("refines.resend")
            .reachesMark(COMMITTED, DECLINED)
            .search(Search.exhaustive(TIGHT)),
        CoordinatorScenario.small(CoordinatorWorkload.resentReceipt())
            .resolving(0)
            .refinement("refines.receipt")
            .reachesMark(COMMITTED, "sent a claim with its receipt", "met a copy")
            .search(Search.exhaustive(TIGHT)),
        CoordinatorScenario.small(CoordinatorWorkload.lateResend())
            .resolving(0)
            .refinement("refines.late-resend")
            .clockReadings(DEADLINE_MILLIS, DEADLINE_MILLIS + 1)
            .reachesMark(COMMITTED, "answered Expired")
            .search(Search.exhaustive(TIGHT)),
        CoordinatorScenario.small(CoordinatorWorkload.earlyResend())
            .refinement("refines.early-resend")
            .clockReadings(DEADLINE_MILLIS - 1, DEADLINE_MILLIS)
            .reachesMark(COMMITTED, "answered TooFar")
            .search(Search.exhaustive(TIGHT)),
        resending("moved-deadline", DATED_ID, DEADLINE_MILLIS - 1, 2 * DEADLINE_MILLIS)
            .reachesMark("answered Expired"),
        resending("added-deadline", DATED_ID, RunOnce.NO_DEADLINE, 2 * DEADLINE_MILLIS)
            .reachesMark("answered Expired"),
        resending("dropped-deadline", DATED_ID, DEADLINE_MILLIS - 1, RunOnce.NO_DEADLINE)
            .reachesMark("answered Expired"),
        resending("undated-id", "{b}1", DEADLINE_MILLIS, RunOnce.NO_DEADLINE),
        CoordinatorScenario.small(CoordinatorWorkload.oneTransfer())
            .resolving(2)
            .safety("safety.timeout")
            .reachesMark(COMMITTED, TRY_AGAIN, IN_DOUBT, "withdrew an attempt")
            .search(Search.exhaustive(TIGHT.timers(2))),
        CoordinatorScenario.small(CoordinatorWorkload.auditedTransfer())
            .resolving(0)
            .refinement("refines.timeout")
            .reachesMark(COMMITTED, TRY_AGAIN, IN_DOUBT, "withdrew an attempt")
            .search(Search.exhaustive(TIGHT.timers(2))),
        CoordinatorScenario.small(CoordinatorWorkload.oneIncrement())
            .retrying()
            .splitting()
            .refinement("refines.new-map")
            .reachesMark(COMMITTED, "retried")
            .search(Search.exhaustive(TIGHT.timers(2).duplicates(1))),
        CoordinatorScenario.small(CoordinatorWorkload.straddler())
            .retrying()
            .splitting()
            .resolving(1)
            .refinement("refines.straddler")
            .reachesMark(COMMITTED, "retried", "map is stale")
            .search(Search.exhaustive(TIGHT.timers(1))),
        CoordinatorScenario.small(CoordinatorWorkload.oneIncrement())
            .retrying()
            .refinement("refines.forgetting")
            .reachesMark(COMMITTED, "attempt forgotten")
            .search(Search.exhaustive(TIGHT.mishaps(2).timers(2))),
        CoordinatorScenario.small(CoordinatorWorkload.oneIncrement())
            .progress("progress.bad-advice")
            .reachesMark(COMMITTED, "found a leader")
            .search(Search.exhaustive(TIGHT.mishaps(2).timers(1))),
        CoordinatorScenario.small(CoordinatorWorkload.oneTransfer())
            .resolving(0)
            .progress("progress.transfer")
            .reaches("a crash", view -> view.crashes() > 0)
            .reachesMark(COMMITTED)
            .search(Search.exhaustive(TIGHT.crashes(1).timers(1))));
  }

  private static boolean aHoldHasEnded(View view) {
    return view.all(ShardModel.class).stream()
        .map(shard -> shard.contents().cell(CoordinatorWorkload.HOLD))
        .anyMatch(cell -> !cell.isPresent() && cell.version() > 0);
  }

  /** The retention time may end at any step. */
  private static Check resending(String name, String id, long firstMillis, long laterMillis) {
    return CoordinatorScenario.small(
            CoordinatorWorkload.movedDeadline(id, firstMillis, laterMillis))
        .forgetting()
        .refinement("refines." + name)
        .reachesMark(COMMITTED)
        .search(Search.exhaustive(TIGHT.mishaps(1)));
  }

  private static List<Check> deep() {
    return List.of(
        CoordinatorScenario.large(CoordinatorWorkload.busyLedger())
            .safety("safety.ledger")
            .drawingSettings()
            .clockReadings(0, 1000, 5000)
            .reaches("three crashes", view -> view.crashes() >= 3)
            .reaches("50 messages in flight", view -> view.inFlight() >= 50)
            .reachesMark(COMMITTED, DECLINED, TRY_AGAIN, IN_DOUBT)
            .reachesMark("found a leader", "resent", "refused: too much work")
            .search(Search.deep(LOOSE, 2000, 400)),
        CoordinatorScenario.large(CoordinatorWorkload.ledger())
            .splitting()
            .refinement("refines.ledger")
            .reaches("three crashes", view -> view.crashes() >= 3)
            .reachesMark(COMMITTED, DECLINED, TRY_AGAIN, IN_DOUBT)
            .search(Search.deep(LOOSE, 1000, 300)),
        CoordinatorScenario.large(CoordinatorWorkload.snapshots())
            .refinement("refines.snapshots")
            .reachesMark(COMMITTED, "found a part unchanged", "locked for a snapshot")
            .search(Search.deep(LOOSE.crashes(0).damagedDisks(0).timers(0).mishaps(0), 2000, 400)),
        CoordinatorScenario.large(CoordinatorWorkload.holds())
            .splitting()
            .refinement("refines.holds")
            .reaches("a hold has ended", CoordinatorChecks::aHoldHasEnded)
            .reachesMark(COMMITTED, DECLINED)
            .search(Search.deep(LOOSE.crashes(1).timers(4).mishaps(2), 600, 400)),
        CoordinatorScenario.large(CoordinatorWorkload.shortOfFunds())
            .refinement("refines.funds")
            .reachesMark(COMMITTED, DECLINED, "went on with a debit", "stopped waiting for funds")
            .search(Search.deep(LOOSE.crashes(0).damagedDisks(0).timers(2).mishaps(2), 1500, 300)),
        CoordinatorScenario.large(CoordinatorWorkload.ids())
            .forgetting()
            .refinement("refines.ids")
            .drawingSettings()
            .clockReadings(0, 1000, 2000)
            .reachesMark(DECLINED, "answered IdReused", "answered Expired", "answered Unknown")
            .search(Search.deep(LOOSE, 1000, 300)),
        CoordinatorScenario.large(CoordinatorWorkload.receipts())
            .splitting()
            .refinement("refines.receipts")
            .reachesMark(COMMITTED, DECLINED, "sent a claim with its receipt", "met a copy")
            .search(Search.deep(LOOSE, 600, 300)),
        CoordinatorScenario.large(CoordinatorWorkload.staleResend())
            .splitting()
            .refinement("refines.stale-resend", List.of(CoordinatorWorkload.DEADLINE_MILLIS))
            .clockReadings(0, 1000, 2000)
            .reachesMark(
                COMMITTED, TRY_AGAIN, "refused: waited for too long", "withdrew an attempt")
            .search(Search.deep(LOOSE, 300, 200)),
        CoordinatorScenario.large(CoordinatorWorkload.burst())
            .with(CoordinatorPieces.QUEUEING)
            .refinement("refines.deadlines", List.of(Store.Request.EXPIRED, 500L, 5000L))
            .clockReadings(0, 0, 0, 0, 1000)
            .reachesMark(COMMITTED, IN_DOUBT, "withdrew an attempt")
            .reachesMark("refused: past its deadline", "woke from a pause")
            .search(Search.deep(LOOSE, 500, 200)),
        CoordinatorScenario.large(CoordinatorWorkload.batches())
            .splitting()
            .refinement("refines.batches")
            .clockReadings(0, 1000)
            .reachesMark(
                COMMITTED, "checked the quorums of a batch", "refused a batch for a silent shard")
            .search(Search.deep(LOOSE, 500, 200)),
        CoordinatorScenario.large(CoordinatorWorkload.sameKeys())
            .refinement("refines.combined-writes")
            .reachesMark(
                COMMITTED, DECLINED, IN_DOUBT, "combined writes", "ran combined writes apart")
            .search(Search.deep(LOOSE.crashes(1).damagedDisks(0).timers(6).mishaps(3), 600, 250)),
        CoordinatorScenario.large(CoordinatorWorkload.sameKeys())
            .progress("progress.combined-writes")
            .reachesMark("combined writes")
            .search(Search.deep(LOOSE, 200, 150)),
        CoordinatorScenario.large(CoordinatorWorkload.staleResend())
            .splitting()
            .refinement("refines.cold-routes")
            .clockReadings(20_000, 20_000, 40_000)
            .reachesMark(COMMITTED, "checked the quorums of a write")
            .search(Search.deep(LOOSE, 300, 200)),
        CoordinatorScenario.large(CoordinatorWorkload.conditions())
            .splitting()
            .refinement("refines.conditions")
            .reachesMark(COMMITTED, DECLINED, "map is stale")
            .search(Search.deep(LOOSE, 2000, 300)),
        CoordinatorScenario.large(CoordinatorWorkload.anything())
            .refinement("refines.anything")
            .drawingSettings()
            .reachesMark(COMMITTED, DECLINED, "answered IdReused")
            .search(Search.deep(LOOSE, 500, 400)),
        CoordinatorScenario.large(CoordinatorWorkload.sweeps())
            .refinement("refines.sweeps")
            .drawingSettings()
            .reachesMark("answered Keys", "answered Size")
            .search(Search.deep(LOOSE, 1000, 300)),
        CoordinatorScenario.large(CoordinatorWorkload.sweeps())
            .splitting()
            .refinement("refines.sweeps-in-a-split")
            .reachesMark("answered Keys", "answered Size", "map is stale")
            .search(Search.deep(LOOSE, 300, 300)),
        CoordinatorScenario.small(CoordinatorWorkload.auditedTransfer())
            .retrying()
            .refinement("refines.doubt")
            .reachesMark("attempt forgotten", IN_DOUBT)
            .search(Search.deep(LOOSE, 10_000, 100)),
        CoordinatorScenario.large(CoordinatorWorkload.busyLedger())
            .splitting()
            .progress("progress.ledger")
            .clockReadings(0, 1000, 5000)
            .reaches("three crashes", view -> view.crashes() >= 3)
            .search(Search.deep(LOOSE, 600, 200)));
  }

  private static List<Check> admission() {
    return List.of(
        CoordinatorScenario.small(CoordinatorWorkload.threeIncrements())
            .with(CoordinatorPieces.QUEUEING)
            .refinement("refines.admission")
            .reachesMark(
                COMMITTED, "waited for admission", "refused: overload", "refused: too much work")
            .search(Search.exhaustive(TIGHT.timers(1))),
        CoordinatorScenario.small(CoordinatorWorkload.smallBurst())
            .with(CoordinatorPieces.QUEUEING_AND_SHEDDING)
            .refinement("refines.admission.shedding")
            .reachesMark(
                COMMITTED, "waited for admission", "refused: overload", "refused: too much work")
            .reachesMark(ANSWERED_EARLY)
            .search(Search.exhaustive(TIGHT.timers(1))),
        CoordinatorScenario.large(CoordinatorWorkload.busyLedger())
            .with(CoordinatorPieces.CROWDED)
            .safety("safety.crowded")
            .clockReadings(0, 10, 100, 500)
            .reachesMark(
                COMMITTED, "waited for a slow shard", "refused: slow shard", "refused: overload")
            .reachesMark("admitted while clients resend")
            .search(Search.deep(LOOSE, 1000, 400)),
        CoordinatorScenario.large(CoordinatorWorkload.burstBesideOthers())
            .with(CoordinatorPieces.SHEDDING)
            .refinement("refines.crowded")
            .clockReadings(0, 10, 100, 500)
            .reachesMark(
                COMMITTED, "waited for a slow shard", "refused: slow shard", "refused: overload")
            .reachesMark(ANSWERED_EARLY)
            .search(Search.deep(LOOSE, 500, 300)),
        CoordinatorScenario.large(CoordinatorWorkload.burst())
            .with(CoordinatorPieces.SHEDDING)
            .refinement("refines.shedding")
            .clockReadings(0, 10, 100, 500)
            .reachesMark(COMMITTED, "refused: too much work", "refused: overload", ANSWERED_EARLY)
            .reachesMark("waited for a slow shard", "refused: slow shard")
            .search(Search.deep(LOOSE, 1000, 200)),
        CoordinatorScenario.large(CoordinatorWorkload.busyLedger())
            .with(CoordinatorPieces.CROWDED)
            .progress("progress.crowded")
            .clockReadings(0, 10, 100, 500)
            .reachesMark("waited for a slow shard", "refused: overload")
            .search(Search.deep(LOOSE, 300, 300)));
  }

  /** Each coordinator may come to take the other for the hot shard's delegate. */
  private static List<Check> forwarding() {
    CoordinatorScenario scenario =
        CoordinatorScenario.small(CoordinatorWorkload.forwarded())
            .with(CoordinatorPieces.PATIENT)
            .advised(
                AnyAdviser.Advice.toForward(0, 0, 1),
                AnyAdviser.Advice.toForward(1, 0, 1),
                AnyAdviser.Advice.toForward(0, 0, 1),
                new AnyAdviser.Advice(1, new Forwarding.WindowShare(0, 1_536)),
                AnyAdviser.Advice.toForward(0, 0, 1),
                AnyAdviser.Advice.toForward(1, 0, 0));
    return List.of(
        scenario
            .refinement("refines.forwarding")
            .clockReadings(0, 0, 0, 0, 0, 2000)
            .reachesMark(COMMITTED, IN_DOUBT, "passed on a delegate's answer")
            .reachesMark("gave up a delegate")
            .search(Search.deep(LOOSE, 2000, 250)),
        scenario
            .progress("progress.forwarding")
            .reachesMark("passed on a delegate's answer", "took back a forwarded request")
            .search(Search.deep(LOOSE, 600, 120)));
  }

  private static List<Check> lengthy() {
    return List.of(
        CoordinatorScenario.small(CoordinatorWorkload.conflict())
            .retrying()
            .resolving(0)
            .refinement("lengthy.retry")
            .reachesMark(COMMITTED, DECLINED, "retried")
            .search(Search.exhaustive(TIGHT))
            .lengthy(),
        CoordinatorScenario.small(CoordinatorWorkload.oneTransfer())
            .resolving(0)
            .refinement("lengthy.mishap")
            .reachesMark(COMMITTED, TRY_AGAIN, IN_DOUBT)
            .search(Search.exhaustive(TIGHT.timers(2).duplicates(1).mishaps(1)))
            .lengthy());
  }
}
