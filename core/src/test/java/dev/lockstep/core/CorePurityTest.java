package dev.lockstep.core;

import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

/** The simulator is deterministic only while core has no I/O, clock, threads or randomness. */
class CorePurityTest {
  private static final JavaClasses CORE_CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("dev.lockstep.core");

  @Test
  void dependsOnlyOnAllowedPackages() {
    classes()
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage(
            "dev.lockstep.core..",
            "java.lang",
            "java.lang.annotation",
            "java.util",
            "java.util.function",
            "java.util.regex",
            "java.util.stream",
            "org.jspecify.annotations")
        .check(CORE_CLASSES);
  }

  @Test
  void usesNoClockThreadOrProcessClass() {
    noClasses()
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.lang\\.(System.*|Runtime|Thread.*|Process.*)"
                + "|java\\.util\\.(Date|.*Calendar|Timer.*|.*Random)")
        .check(CORE_CLASSES);
  }

  @Test
  void callsNoNondeterministicMethod() {
    noClasses()
        .should()
        .callMethodWhere(target(nameMatching("parallel(Stream|Sort)?|random(UUID)?|shuffle|wait")))
        .check(CORE_CLASSES);
  }
}
