package dev.piecewise.store.proof;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noFields;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * Machines reach the world only through their context, or the checker would not see all they do.
 */
class DeterminismTest {
  private static final JavaClasses MACHINE_CODE =
      BoundariesTest.PROJECT.that(
          JavaClass.Predicates.resideInAnyPackage(
              "dev.piecewise.store.contracts..",
              "dev.piecewise.store.replication..",
              "dev.piecewise.store.table..",
              "dev.piecewise.store.participant..",
              "dev.piecewise.store.coordinator..",
              "dev.piecewise.store.frontend.connection.."));

  /** Classes that are banned though their packages are not. */
  private static final Set<String> OUTSIDE_WORLD =
      Set.of(
          "java.lang.Process",
          "java.lang.ProcessBuilder",
          "java.lang.Runtime",
          "java.lang.Thread",
          "java.lang.ThreadLocal",
          "java.time.Clock",
          "java.util.Date",
          "java.util.IdentityHashMap",
          "java.util.Random",
          "java.util.SplittableRandom",
          "java.util.Timer",
          "java.util.WeakHashMap");

  private static final Set<String> IMPURE_METHODS =
      Set.of(
          "now",
          "instant",
          "millis",
          "random",
          "randomUUID",
          "shuffle",
          "parallel",
          "parallelStream");

  @Test
  void machinesUseNoThreadsOrInputAndOutput() {
    noClasses()
        .should()
        .dependOnClassesThat(
            JavaClass.Predicates.resideInAnyPackage(
                    "java.io..",
                    "java.net..",
                    "java.nio.channels..",
                    "java.nio.file..",
                    "java.util.concurrent..",
                    "java.util.random..",
                    "io.netty..",
                    "org.rocksdb..",
                    "org.slf4j..",
                    "dev.piecewise.runtime..")
                .or(describe("reach outside", type -> OUTSIDE_WORLD.contains(type.getName()))))
        .check(MACHINE_CODE);
  }

  @Test
  void machinesReadNoClockAndRollNoDice() {
    noClasses()
        .should()
        .callMethodWhere(
            describe(
                "the answer comes from outside the machine",
                call ->
                    call.getTargetOwner().isEquivalentTo(System.class)
                        ? !call.getName().equals("arraycopy")
                        : call.getTargetOwner().getPackageName().startsWith("java.")
                            && IMPURE_METHODS.contains(call.getName())))
        .check(MACHINE_CODE);
  }

  @Test
  void machinesShareNoStaticVariables() {
    fields().that().areStatic().should().beFinal().check(MACHINE_CODE);
  }

  @Test
  void machinesKeepNoContext() {
    DescribedPredicate<JavaClass> handlerOnly =
        JavaClass.Predicates.assignableTo(Context.class)
            .or(JavaClass.Predicates.assignableTo(Disk.class));
    // This one context wraps another. A field that kept the wrapper would still break this rule.
    noFields()
        .that()
        .areDeclaredInClassesThat()
        .doNotHaveFullyQualifiedName(
            "dev.piecewise.store.replication.checks.ReplicaProcess$Readdressed")
        .should()
        .haveRawType(handlerOnly)
        .check(MACHINE_CODE);
  }
}
