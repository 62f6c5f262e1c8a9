package dev.piecewise.checker.aim;

import dev.piecewise.checker.Suite;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** The packages whose classes may be edited, as opposed to those of libraries. */
public record Project(Set<String> packages) {
  /** Two names of a suite's package are taken for those of its project. */
  private static final Pattern FIRST_NAMES = Pattern.compile("^([^.]*(\\.[^.]*)?).*");

  /** A service loader would load the suites' classes, which could then get no probes. */
  public static Project ofSuites() throws IOException {
    var packages = new TreeSet<String>();
    ClassLoader loader = Thread.currentThread().getContextClassLoader();
    for (URL list :
        Collections.list(loader.getResources("META-INF/services/" + Suite.class.getName()))) {
      try (InputStream in = list.openStream()) {
        new String(in.readAllBytes(), StandardCharsets.UTF_8)
            .lines()
            .map(line -> line.replaceFirst("#.*", "").strip())
            .filter(name -> !name.isEmpty())
            .map(name -> Edit.packageOf(name.replace('.', '/')))
            .forEach(name -> packages.add(FIRST_NAMES.matcher(name).replaceFirst("$1")));
      }
    }
    return new Project(packages);
  }

  /** Takes a class's name with dots or slashes. It runs while classes load, so it loads none. */
  public boolean contains(String type) {
    String name = type.replace('/', '.');
    for (String each : packages) {
      if (name.startsWith(each)) {
        return true;
      }
    }
    return false;
  }
}
