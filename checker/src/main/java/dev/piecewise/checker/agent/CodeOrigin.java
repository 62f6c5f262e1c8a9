package dev.piecewise.checker.agent;

import java.lang.reflect.Proxy;
import java.security.CodeSource;
import java.security.ProtectionDomain;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Whose code a class is. Only that of users is instrumented, and only theirs is ever blamed. */
enum CodeOrigin {
  JDK,
  CHECKER,
  /** What goes into a log cannot come back into a check. */
  LOGGING,
  TEST_RUNNER,
  USER;

  private static final String CHECKER_PACKAGES = "dev/piecewise/checker/";

  /** Its only state serves the checker. */
  private static final String BROKEN_PROMISE = "dev/piecewise/machine/BrokenPromise";

  private static final String[] LOGGERS = {
    "java/util/logging/",
    "org/slf4j/",
    "org/apache/logging/",
    "org/apache/commons/logging/",
    "ch/qos/logback/"
  };
  private static final String[] RUNNERS = {"org/junit/", "org/apache/maven/surefire/"};
  private static final String CHECKER_LOCATION = locationOf(Agent.class.getProtectionDomain());

  private static final Set<String> JDK_PACKAGES =
      ModuleLayer.boot().modules().stream()
          .filter(it -> it.getName().startsWith("java.") || it.getName().startsWith("jdk."))
          .flatMap(module -> module.getPackages().stream())
          .map(name -> name.replace('.', '/'))
          .collect(Collectors.toSet());

  private static final ClassValue<CodeOrigin> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected CodeOrigin computeValue(Class<?> type) {
          return Proxy.isProxyClass(type)
              ? JDK
              : of(nameOf(type), type.getClassLoader(), type.getProtectionDomain());
        }
      };

  static CodeOrigin of(Class<?> type) {
    return BY_CLASS.get(type);
  }

  /** Takes a class's name with slashes. */
  static CodeOrigin of(String name, ClassLoader loader, ProtectionDomain domain) {
    if (startsWithAny(name, LOGGERS)) {
      return LOGGING;
    } else if (loader == null || isInTheJdk(name)) {
      return JDK;
    } else if (name.equals(BROKEN_PROMISE)) {
      return CHECKER;
    } else if (name.startsWith(CHECKER_PACKAGES)
        && Objects.equals(locationOf(domain), CHECKER_LOCATION)) {
      // The checker's own tests are in its packages too.
      return CHECKER;
    }
    return startsWithAny(name, RUNNERS) ? TEST_RUNNER : USER;
  }

  static boolean isInTheJdk(String name) {
    return JDK_PACKAGES.contains(name.substring(0, Math.max(0, name.lastIndexOf('/'))));
  }

  static String nameOf(Class<?> type) {
    return type.getName().replace('.', '/');
  }

  private static boolean startsWithAny(String name, String[] prefixes) {
    for (String prefix : prefixes) {
      if (name.startsWith(prefix)) {
        return true;
      }
    }
    return false;
  }

  private static String locationOf(ProtectionDomain domain) {
    CodeSource source = domain == null ? null : domain.getCodeSource();
    return source == null ? null : String.valueOf(source.getLocation());
  }
}
