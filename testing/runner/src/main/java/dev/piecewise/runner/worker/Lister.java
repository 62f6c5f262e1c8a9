package dev.piecewise.runner.worker;

import static org.junit.platform.commons.support.AnnotationSupport.findAnnotatedMethods;
import static org.junit.platform.commons.support.AnnotationSupport.isAnnotated;
import static org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder.request;

import java.io.IOException;
import java.lang.annotation.Annotation;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.platform.commons.support.HierarchyTraversalMode;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.TestTag;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.engine.support.descriptor.ClassSource;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.TestPlan;
import org.junit.platform.launcher.core.LauncherFactory;

/** Lists every test in a folder of classes, with the cases of factories and parameterized tests. */
public final class Lister {
  private Lister() {}

  /** Takes the folder, and the file to write. */
  public static void main(String[] arguments) throws IOException {
    TestPlan plan =
        LauncherFactory.create()
            .discover(
                request()
                    .selectors(
                        DiscoverySelectors.selectClasspathRoots(Set.of(Path.of(arguments[0]))))
                    // A test that is private or static would otherwise be left out in silence.
                    .configurationParameter(
                        "junit.platform.discovery.issue.severity.critical", "WARNING")
                    .configurationParameter(
                        "junit.platform.discovery.issue.failure.phase", "discovery")
                    .build());
    List<TestIdentifier> methods =
        plan.getRoots().stream().flatMap(root -> methodsUnder(root, plan)).toList();
    Map<String, List<TestIdentifier>> cases =
        casesOf(methods.stream().filter(Lister::canListCases).toList());
    var lines = new ArrayList<String>();
    for (TestIdentifier method : methods) {
      List<TestIdentifier> its = cases.getOrDefault(method.getUniqueId(), List.of());
      if (its.isEmpty()) {
        lines.add(found(method, method.getUniqueId(), "").toLine());
      }
      for (TestIdentifier one : its) {
        lines.add(found(method, one.getUniqueId(), Found.labelOf(one.getDisplayName())).toLine());
      }
    }
    Files.write(Path.of(arguments[1]), lines);
    System.exit(0);
  }

  /** A parameterized class has no children until it runs, so it counts as one method. */
  private static Stream<TestIdentifier> methodsUnder(TestIdentifier node, TestPlan plan) {
    return node.getParentId().isPresent() && plan.getChildren(node).isEmpty()
        ? Stream.of(node)
        : plan.getChildren(node).stream().flatMap(child -> methodsUnder(child, plan));
  }

  private static Found found(TestIdentifier method, String id, String label) {
    return new Found(
        id,
        classOf(method).getNestHost().getSimpleName(),
        javaMethod(method).map(Method::getName).orElse("all"),
        label,
        sharesState(method),
        method.getTags().contains(TestTag.create(Found.LONG)));
  }

  private static Optional<Method> javaMethod(TestIdentifier method) {
    return method.getSource().orElseThrow() instanceof MethodSource source
        ? Optional.of(source.getJavaMethod())
        : Optional.empty();
  }

  private static Class<?> classOf(TestIdentifier method) {
    return method.getSource().orElseThrow() instanceof MethodSource source
        ? source.getJavaClass()
        : ((ClassSource) method.getSource().orElseThrow()).getJavaClass();
  }

  private static Stream<Class<?>> classesAround(TestIdentifier method) {
    return Stream.<Class<?>>iterate(
        classOf(method), type -> type != null, Class::getEnclosingClass);
  }

  private static boolean sharesState(TestIdentifier method) {
    return classesAround(method)
        .anyMatch(
            type ->
                has(type, BeforeAll.class)
                    || has(type, AfterAll.class)
                    || isAnnotated(type, TestInstance.class)
                    || isAnnotated(type, TestMethodOrder.class));
  }

  /** A factory's cases may depend on the set-up that is skipped here. */
  private static boolean canListCases(TestIdentifier method) {
    return method.isContainer()
        && javaMethod(method).isPresent()
        && !sharesState(method)
        && !(isAnnotated(javaMethod(method), TestFactory.class)
            && classesAround(method).anyMatch(type -> has(type, BeforeEach.class)));
  }

  private static boolean has(Class<?> type, Class<? extends Annotation> annotation) {
    return !findAnnotatedMethods(type, annotation, HierarchyTraversalMode.TOP_DOWN).isEmpty();
  }

  /** A method that fails here is left out. It then runs whole, and shows its failure. */
  private static Map<String, List<TestIdentifier>> casesOf(List<TestIdentifier> methods) {
    var cases = new HashMap<String, List<TestIdentifier>>();
    var listener =
        new TestExecutionListener() {
          @Override
          public void dynamicTestRegistered(TestIdentifier test) {
            cases
                .computeIfAbsent(test.getParentId().orElseThrow(), _ -> new ArrayList<>())
                .add(test);
          }

          @Override
          public void executionFinished(TestIdentifier test, TestExecutionResult result) {
            if (result.getStatus() != TestExecutionResult.Status.SUCCESSFUL) {
              cases.remove(test.getUniqueId());
            }
          }
        };
    LauncherFactory.create()
        .execute(
            Worker.requestFor(methods.stream().map(TestIdentifier::getUniqueId).toList())
                .configurationParameter("junit.jupiter.extensions.autodetection.enabled", "true")
                .build(),
            listener);
    return cases;
  }
}
