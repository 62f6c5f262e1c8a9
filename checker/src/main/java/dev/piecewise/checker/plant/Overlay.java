package dev.piecewise.checker.plant;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.StringWriter;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.tools.JavaCompiler;
import javax.tools.JavaFileObject;
import javax.tools.SimpleJavaFileObject;
import javax.tools.ToolProvider;

/** A folder of classes that were compiled from patched sources, to go before the real ones. */
public record Overlay(Path folder) {
  /**
   * Compiles against this process's class path. The whole package of each changed file is compiled,
   * since a changed constant is copied into the classes that use it.
   *
   * @param root what the patch's paths are relative to
   */
  public static Overlay compile(Patch patch, Path root, Path folder) throws IOException {
    Map<Path, String> changed = patch.applyTo(root);
    var sources = new ArrayList<JavaFileObject>();
    for (Path siblings : changed.keySet().stream().map(Path::getParent).distinct().toList()) {
      try (Stream<Path> files = Files.list(siblings)) {
        for (Path file : files.filter(each -> each.toString().endsWith(".java")).toList()) {
          String text = changed.containsKey(file) ? changed.get(file) : Files.readString(file);
          sources.add(SimpleJavaFileObject.forSource(file.toUri(), text));
        }
      }
    }
    Files.createDirectories(folder);
    JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
    var complaints = new StringWriter();
    List<String> options =
        List.of("-g", "-proc:none", "-nowarn", "-cp", classPath(), "-d", folder.toString());
    try (var files = compiler.getStandardFileManager(null, null, UTF_8)) {
      if (!compiler.getTask(complaints, files, null, options, null, sources).call()) {
        throw new BadPatch(patch.name() + " does not compile:\n" + complaints);
      }
    }
    return new Overlay(folder.toAbsolutePath());
  }

  /**
   * A process like this one, but with the overlay first on its class path. Any process that it
   * starts with its own class path has the overlay too.
   */
  public ProcessBuilder java(Class<?> main, List<String> arguments) {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    for (String name : System.getProperties().stringPropertyNames()) {
      if (name.startsWith("piecewise.")) {
        command.add("-D" + name + "=" + System.getProperty(name));
      }
    }
    command.add(main.getName());
    command.addAll(arguments);
    var builder = new ProcessBuilder(command);
    builder.environment().put("CLASSPATH", folder + File.pathSeparator + classPath());
    return builder;
  }

  private static String classPath() {
    return System.getProperty("java.class.path");
  }
}
