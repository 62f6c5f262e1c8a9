package dev.piecewise.store.proof;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who may know of whom. The plan's reasoning holds only if components meet through contracts. */
class BoundariesTest {
  static final JavaClasses PROJECT =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.piecewise");

  private static final String OURS = "dev.piecewise..";
  private static final String MACHINE = "dev.piecewise.machine..";
  private static final String CHECKER = "dev.piecewise.checker..";
  private static final String RUNTIME = "dev.piecewise.runtime..";
  private static final String CONTRACTS = "dev.piecewise.store.contracts..";
  private static final String[] CHECKING = {
    CHECKER,
    "dev.piecewise.store..model..",
    "dev.piecewise.store..checks..",
    "dev.piecewise.store.proof.."
  };

  @ParameterizedTest
  @ValueSource(strings = {"replication", "table", "participant", "coordinator", "placement"})
  void aComponentSeesTheOthersOnlyThroughContracts(String component) {
    knowsOnly("dev.piecewise.store." + component + "..", MACHINE, CHECKER, CONTRACTS);
  }

  @Test
  void aConnectionSeesTheStoreOnlyThroughItsContract() {
    knowsOnly(
        "dev.piecewise.store.frontend.connection..",
        MACHINE,
        CHECKER,
        CONTRACTS,
        "dev.piecewise.store.frontend.command..",
        "dev.piecewise.store.frontend.resp..");
  }

  @Test
  void contractsKnowNoImplementation() {
    knowsOnly(CONTRACTS, MACHINE, CHECKER);
  }

  @Test
  void theMachineApiStandsAlone() {
    knowsOnly(MACHINE);
  }

  @Test
  void theCheckerKnowsNothingOfTheStoreOrTheRuntime() {
    knowsOnly(CHECKER, MACHINE);
  }

  @Test
  void theRuntimeKnowsNothingOfTheStoreOrTheChecker() {
    knowsOnly(RUNTIME, MACHINE);
  }

  @Test
  void productionCodeKnowsNoCheckerModelOrCheck() {
    noClasses()
        .that()
        .resideInAPackage("dev.piecewise.store..")
        .and()
        .resideOutsideOfPackages(CHECKING)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(CHECKING)
        .check(PROJECT);
  }

  private static void knowsOnly(String part, String... known) {
    noClasses()
        .that()
        .resideInAPackage(part)
        .should()
        .dependOnClassesThat(
            resideInAPackage(OURS)
                .and(not(resideInAPackage(part)))
                .and(not(resideInAnyPackage(known))))
        .check(PROJECT);
  }
}
