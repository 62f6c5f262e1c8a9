package dev.piecewise.store.identity.checks;

import static dev.piecewise.store.identity.checks.Happening.CLAIM;
import static dev.piecewise.store.identity.checks.Happening.CLONE;
import static dev.piecewise.store.identity.checks.Happening.CUT;
import static dev.piecewise.store.identity.checks.Happening.DRILL;
import static dev.piecewise.store.identity.checks.Happening.EMPTY_DISK;
import static dev.piecewise.store.identity.checks.Happening.HANG;
import static dev.piecewise.store.identity.checks.Happening.KILL;
import static dev.piecewise.store.identity.checks.Happening.NEW_WITNESSES;
import static dev.piecewise.store.identity.checks.Happening.PAUSE;
import static dev.piecewise.store.identity.checks.Happening.PUT;
import static dev.piecewise.store.identity.checks.Happening.REBOOT;
import static dev.piecewise.store.identity.checks.Happening.RECOVER;
import static dev.piecewise.store.identity.checks.Happening.REPLACE;
import static dev.piecewise.store.identity.checks.Happening.RESET;
import static dev.piecewise.store.identity.checks.Happening.ROLLBACK;
import static dev.piecewise.store.identity.checks.Happening.SNAPSHOT;
import static dev.piecewise.store.identity.checks.Happening.STOP;
import static dev.piecewise.store.identity.checks.Happening.STRAY_PROMISE;
import static dev.piecewise.store.identity.checks.Happening.WITNESS_CRASH;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Suite;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import java.util.List;
import java.util.function.Supplier;

/** The real machines keep the {@link IdentityPromises}, whatever happens to them. */
public final class IdentityChecks implements Suite {
  private static final Interface<Object> DEPLOYMENT = Interface.of("deployment", Object.class);

  @Override
  public List<Check> checks() {
    return List.of(
        check("restarts", Scenario.of(3, 1, KILL, REBOOT, STOP, CLONE, PAUSE))
            .reachesMark("disk judged current", "process replaced"),
        check("refusals", Scenario.of(3, 1, STRAY_PROMISE, CLONE, PAUSE))
            .reachesMark("epoch refused", "epoch acquired again"),
        check("hung-disk", Scenario.of(3, 1, HANG, KILL, STRAY_PROMISE)),
        check("rivals", Scenario.of(2, 2, CLONE, PAUSE, REBOOT, WITNESS_CRASH)),
        check("clones", Scenario.of(4, 0, CLONE, CUT, WITNESS_CRASH, STOP))
            .reachesMark("process replaced"),
        check("old-disks", Scenario.of(4, 0, ROLLBACK, SNAPSHOT, EMPTY_DISK, CLAIM, KILL, PAUSE))
            .reachesMark("disk judged old", "disk claimed"),
        check("proved-starts", Scenario.of(5, 0, KILL, STOP, SNAPSHOT, ROLLBACK))
            .reachesMark("start proved", "disk judged old"),
        check("stand-ins", Scenario.of(7, 0, KILL, PAUSE, EMPTY_DISK))
            .reachesMark("start proved", "process replaced"),
        check("drill", Scenario.of(4, 0, DRILL, PAUSE, REBOOT)),
        check("topology", Scenario.of(3, 1, PUT, KILL, CUT))
            .reachesMark("topology copied to a second witness"),
        check("replace", Scenario.of(4, 0, REPLACE, CLONE, CUT)).reachesMark("witness replaced"),
        check("rival-replacements", Scenario.of(2, 2, REPLACE, WITNESS_CRASH))
            .reachesMark("interrupted replacement resumed", "half-stored set passed on"),
        check("reset", Scenario.of(4, 0, RESET, CLONE, PAUSE, KILL))
            .reachesMark("epoch acquired again", "process missed a reset", "disk judged unvouched"),
        check("new-witnesses", Scenario.of(4, 0, NEW_WITNESSES, CLONE, PAUSE, KILL))
            .reachesMark("process missed a reset", "disk judged unvouched"),
        check("recover", Scenario.of(3, 0, RECOVER, CLONE, CUT))
            .reachesMark("recovery need not wait"),
        check(
                "one-witness",
                Scenario.of(3, 0, CLONE, CUT, WITNESS_CRASH, STOP, RESET, RECOVER).withWitnesses(1))
            .reachesMark("recovery outwaits leases"),
        check("everything", Scenario.of(25, 10, Happening.values()).withProcesses(3))
            .search(Search.deep(Bounds.standard(), 1_000, 200)),
        check("founding", () -> new AnyFounding(1)).reachesMark("the second founder wins"),
        IdentityRefinement.check());
  }

  private static Check check(String name, Scenario scenario) {
    return check(name, () -> new AnyDeployment(scenario));
  }

  private static Check check(String name, Supplier<Machine<Object>> deployment) {
    return Check.named("identity." + name)
        .of(
            Piece.model("any deployment")
                .bind(_ -> deployment.get(), DEPLOYMENT)
                .start(DEPLOYMENT.at(0)));
  }
}
