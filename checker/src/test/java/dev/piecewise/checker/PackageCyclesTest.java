package dev.piecewise.checker;

import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import org.junit.jupiter.api.Test;

class PackageCyclesTest {
  @Test
  void noPackageOfTheCheckerDependsOnItselfThroughOthers() {
    slices()
        .matching("dev.piecewise.(**)")
        .should()
        .beFreeOfCycles()
        .check(
            new ClassFileImporter()
                .importUrl(Check.class.getProtectionDomain().getCodeSource().getLocation()));
  }
}
