package dev.piecewise.checker.secondjvm;

import dev.piecewise.checker.secondjvm.ObjectTransfer.Packed;
import dev.piecewise.checker.secondjvm.ReplayRequest.Reply;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A second JVM that runs a {@link ReplayServer}, with the classes and settings of this one. */
final class ReplayProcess {
  /** The options of this JVM that change what code does, and not just how fast. */
  private static final Pattern INHERITED =
      Pattern.compile(
          "-(D|[ed]s?a|(en|dis)able|Xss|-add-(opens|exports)|-enable-preview|-sun-misc).*");

  /** It runs little code for long, and beside a search that wants the cores. */
  private static final List<String> OPTIONS =
      List.of(
          "-XX:+EnableDynamicAgentLoading",
          "-XX:TieredStopAtLevel=1",
          "-XX:+UseSerialGC",
          "-Xms64m",
          "-XX:-UsePerfData",
          "-Djava.lang.invoke.MethodHandle.CUSTOMIZE_THRESHOLD=-1",
          // Another generator than the usual one, so that identity hashes surely differ.
          "-XX:+UnlockExperimentalVMOptions",
          "-XX:hashCode=0",
          // Standard output carries the replies.
          "-Xlog:disable",
          "-XX:+DisplayVMOutputToStderr");

  private final Set<URLClassLoader> loaders;
  private final Process process;
  private final DataOutputStream out;
  private final DataInputStream in;
  private final Thread errorReader;

  /** The last line of its standard error that is not part of a stack trace. */
  private volatile String lastError = "";

  /** Takes what {@link #beyondTheClassPath} returns. */
  ReplayProcess(Class<?> main, Set<URLClassLoader> loaders) throws IOException {
    this.loaders = loaders;
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(INHERITED.asMatchPredicate())
        .filter(option -> !option.startsWith("-Dcom.sun.management"))
        .forEach(command::add);
    command.add("-Xmx" + Math.max(64, Runtime.getRuntime().maxMemory() >> 20) + "m");
    // A test runner may have turned assertions on without a flag.
    command.addAll(main.desiredAssertionStatus() ? List.of("-ea") : List.of());
    command.addAll(OPTIONS);
    command.add(main.getName());
    var builder = new ProcessBuilder(command);
    // What these add is among this JVM's options, and may open a port or choose a collector.
    List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS")
        .forEach(builder.environment()::remove);
    builder.environment().put("CLASSPATH", classPath());
    process = builder.start();
    errorReader =
        Thread.ofPlatform().name("piecewise-second-jvm-errors").daemon().start(this::readErrors);
    out = new DataOutputStream(process.getOutputStream());
    in = new DataInputStream(new BufferedInputStream(process.getInputStream()));
    var properties = new Properties();
    System.getProperties()
        .stringPropertyNames()
        .forEach(name -> properties.put(name, System.getProperty(name, "")));
    ObjectTransfer.pack(properties).writeTo(out);
  }

  /** The loaders, each after its parents, that a test runner or a program has added. */
  static Set<URLClassLoader> beyondTheClassPath(Collection<ClassLoader> used) {
    var added = new LinkedHashSet<URLClassLoader>();
    for (ClassLoader loader : used) {
      for (ClassLoader each :
          Stream.iterate(loader, it -> it != null, ClassLoader::getParent).toList().reversed()) {
        if (each instanceof URLClassLoader withFiles) {
          added.add(withFiles);
        }
      }
    }
    return added;
  }

  /** Whether it has those very classes: the files of an earlier loader may have changed since. */
  boolean serves(Set<URLClassLoader> wanted) {
    return loaders.containsAll(wanted) && process.isAlive();
  }

  private String classPath() {
    var entries = new ArrayList<String>();
    entries.add(System.getProperty("java.class.path", ""));
    entries.add(System.getProperty("jdk.module.path", ""));
    for (URLClassLoader loader : loaders) {
      Stream.of(loader.getURLs())
          .filter(url -> url.getProtocol().equals("file"))
          .forEach(url -> entries.add(fileOf(url)));
    }
    entries.removeIf(String::isEmpty);
    return String.join(File.pathSeparator, entries);
  }

  private static String fileOf(URL url) {
    try {
      return Path.of(URI.create(url.toString())).toString();
    } catch (IllegalArgumentException _) {
      return url.getPath(); // It was made from a file's name without escaping.
    }
  }

  private void readErrors() {
    try (BufferedReader errors = process.errorReader()) {
      errors.lines().filter(line -> !line.startsWith("\t")).forEach(line -> lastError = line);
    } catch (IOException | UncheckedIOException _) {
      // It has been ended.
    }
  }

  Reply ask(ReplayRequest request) throws IOException, InterruptedException {
    Packed packed = ObjectTransfer.pack(request);
    try {
      packed.writeTo(out);
      return (Reply) ObjectTransfer.unpack(Packed.readFrom(in));
    } catch (IOException e) {
      errorReader.join(Duration.ofSeconds(1));
      throw new IOException("it has ended. " + lastError, e);
    }
  }

  void end() {
    process.destroyForcibly();
  }
}
