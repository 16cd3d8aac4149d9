package org.guardmesh.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final String CORE = "org.guardmesh.core..";
  private static final String EMULATOR = "org.guardmesh.emulator..";
  private static final List<String> CORE_LAYERS =
      List.of(
          "platform",
          "wire",
          "crypto",
          "link",
          "airtime",
          "routing",
          "transport",
          "service",
          "api");
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("org.guardmesh");

  @Test
  void modulesDependOnlyOnLowerOnes() {
    layeredArchitecture()
        .consideringOnlyDependenciesInLayers()
        .layer("core")
        .definedBy(CORE)
        .layer("emulator")
        .definedBy(EMULATOR)
        .layer("node")
        .definedBy("org.guardmesh.node..")
        .layer("gateway")
        .definedBy("org.guardmesh.gateway..")
        .layer("lab")
        .definedBy("org.guardmesh.lab..")
        .layer("cli")
        .definedBy("org.guardmesh.cli..")
        .whereLayer("core")
        .mayNotAccessAnyLayer()
        .whereLayer("emulator")
        .mayNotAccessAnyLayer()
        .whereLayer("node")
        .mayOnlyAccessLayers("core")
        .whereLayer("gateway")
        .mayOnlyAccessLayers("core", "node")
        .whereLayer("lab")
        .mayOnlyAccessLayers("core", "emulator", "node")
        .check(CLASSES);
  }

  @Test
  void gatewayReachesANodeOnlyThroughItsApi() {
    noClasses()
        .that()
        .resideInAPackage("org.guardmesh.gateway..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("org.guardmesh.node", "org.guardmesh.core.api..")
        .check(CLASSES);
  }

  @Test
  void corePackagesDependOnlyOnLowerLayers() {
    String[] layers =
        CORE_LAYERS.stream()
            .map(name -> "org.guardmesh.core." + name + "..")
            .toArray(String[]::new);
    classes().that().resideInAPackage(CORE).should().resideInAnyPackage(layers).check(CLASSES);
    for (int count = 1; count < layers.length; count++) {
      noClasses()
          .that()
          .resideInAnyPackage(Arrays.copyOf(layers, count))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(Arrays.copyOfRange(layers, count, layers.length))
          .check(CLASSES);
    }
  }

  @Test
  void onlyTheFlowControllerAdmitsPausesOrStopsAFlow() {
    String airtime = "org.guardmesh.core.airtime.";
    noClasses()
        .that()
        .haveNameNotMatching(airtime + "(FlowController|FlowState|Flow)")
        .should()
        .setField(airtime + "Flow", "state")
        .orShould()
        .callConstructorWhere(
            DescribedPredicate.describe(
                "the target is a FlowState",
                call -> call.getTargetOwner().getName().equals(airtime + "FlowState")))
        .check(CLASSES);
    noClasses()
        .that()
        .resideOutsideOfPackage("org.guardmesh.core.airtime")
        .should()
        .callMethodWhere(
            DescribedPredicate.describe(
                "the target suspends a traffic class",
                call -> call.getTarget().getFullName().contains("LinkLayer.suspendUntil")))
        .check(CLASSES);
  }

  @Test
  void packagesFormNoCycle() {
    slices().matching("org.guardmesh.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void coreAndEmulatorUseNoSocketsFilesOrThreads() {
    noClasses()
        .that()
        .resideInAnyPackage(CORE, EMULATOR)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.(net|nio\\.(file|channels)|util\\.(concurrent|logging))\\..*"
                + "|java\\.io\\.(File.*|RandomAccessFile|PrintStream)"
                + "|java\\.lang\\.(Thread.*|Process.*|Runtime)|java\\.util\\.Timer")
        .check(CLASSES);
  }

  @Test
  void coreAndEmulatorReadNoSystemClockAndNoUnseededRandomness() {
    String forbiddenCalls =
        "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode|getenv|getProperty).*"
            + "|java\\.lang\\.(Strict)?Math\\.random.*|java\\.time\\..*\\.(now|system).*"
            + "|java\\.util\\.(Date|Random|SplittableRandom)\\.<init>\\(\\)"
            + "|java\\.util\\.UUID\\.randomUUID.*|java\\.security\\.SecureRandom.*";
    noClasses()
        .that()
        .resideInAnyPackage(CORE, EMULATOR)
        .should()
        .callCodeUnitWhere(
            DescribedPredicate.describe(
                "the target is a system clock or an unseeded generator",
                call -> call.getTarget().getFullName().matches(forbiddenCalls)))
        .check(CLASSES);
  }

  @Test
  void coreHasNoReassignableStaticField() {
    fields()
        .that()
        .areStatic()
        .and()
        .areDeclaredInClassesThat()
        .resideInAPackage(CORE)
        .should()
        .beFinal()
        .check(CLASSES);
  }
}
