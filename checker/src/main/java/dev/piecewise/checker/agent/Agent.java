package dev.piecewise.checker.agent;

import java.io.IOException;
import java.io.InputStream;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.lang.invoke.MethodHandles;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import javax.management.JMException;
import javax.management.ObjectName;

/** Loads the agent into this JVM, which needs no flag and no second process. */
public final class Agent {
  /** Given by name, since to mention the class would load it. */
  static final String HOOKS = Agent.class.getPackageName() + ".Hooks";

  static final List<String> UNHOOKED = new CopyOnWriteArrayList<>();

  private static Instrumentation instrumentation;
  private static MethodHandles.Lookup trusted;

  private Agent() {}

  /**
   * Does nothing the second time.
   *
   * @throws IllegalStateException if this JVM allows no agent
   */
  public static synchronized void install() {
    if (instrumentation != null) {
      return;
    }
    try {
      Instrumentation loaded = load();
      Set<Module> checker = Set.of(Agent.class.getModule());
      loaded.redefineModule(
          Object.class.getModule(),
          Set.of(),
          Map.of("jdk.internal.misc", checker),
          Map.of("java.lang.invoke", checker),
          Set.of(),
          Map.of());
      defineHooks();
      Field lookup = MethodHandles.Lookup.class.getDeclaredField("IMPL_LOOKUP");
      lookup.setAccessible(true);
      trusted = (MethodHandles.Lookup) lookup.get(null);
      HookListener.install();
      List<Class<?>> ofTheJdk = JdkTransformer.classes();
      // A transformer asks this about every class that is loaded, so it must be there first.
      MethodHandles.lookup().ensureInitialized(CodeOrigin.class);
      loaded.addTransformer(new JdkTransformer(), true);
      loaded.addTransformer(new UserCodeTransformer(), true);
      instrumentation = loaded;
      retransform(
          Stream.concat(ofTheJdk.stream(), userClasses().filter(UserCodeTransformer::mayChange)));
      JdkTransformer.requireApplied();
    } catch (IOException | JMException | ReflectiveOperationException e) {
      throw new IllegalStateException(
          "The checker cannot load its Java agent. Start the JVM with"
              + " -XX:+EnableDynamicAgentLoading.",
          e);
    }
  }

  /** Changes the classes that are loaded from now on, before they get the agent's own hooks. */
  public static void transformFirst(ClassFileTransformer transformer) {
    install();
    instrumentation.addTransformer(transformer, false);
  }

  /** The loaded classes that could take no hook at all, so that nothing tells who runs them. */
  public static List<String> unhookedClasses() {
    return List.copyOf(UNHOOKED);
  }

  /** A lookup that can reach every member of every class. */
  public static MethodHandles.Lookup trustedLookup() {
    install();
    return trusted;
  }

  /** Lets the checker reach the fields of one of the JDK's classes. */
  public static void open(Class<?> type) {
    install();
    Map<String, Set<Module>> opens = Map.of(type.getPackageName(), Set.of(Agent.class.getModule()));
    instrumentation.redefineModule(type.getModule(), Set.of(), Map.of(), opens, Set.of(), Map.of());
  }

  /** What goes into a log cannot come back into a check, so a logger is no part of a state. */
  public static boolean isLogger(Class<?> type) {
    return System.Logger.class.isAssignableFrom(type)
        || (type.getName().contains("Logger") && CodeOrigin.of(type) == CodeOrigin.LOGGING);
  }

  static Stream<Class<?>> userClasses() {
    return Stream.<Class<?>>of(instrumentation.getAllLoadedClasses())
        .filter(type -> CodeOrigin.of(type) == CodeOrigin.USER)
        .filter(instrumentation::isModifiableClass);
  }

  static boolean isInitialized(Class<?> type) {
    try {
      Class<?> unsafe = Class.forName("jdk.internal.misc.Unsafe");
      return !(Boolean)
          unsafe
              .getMethod("shouldBeInitialized", Class.class)
              .invoke(unsafe.getMethod("getUnsafe").invoke(null), type);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("this JVM cannot tell which classes are initialized", e);
    }
  }

  static void retransform(Stream<Class<?>> classes) {
    Class<?>[] all = classes.toArray(Class<?>[]::new);
    try {
      instrumentation.retransformClasses(all);
    } catch (UnmodifiableClassException | LinkageError | InternalError _) {
      // One class that cannot be linked, and so cannot run, fails them all.
      if (all.length > 1) {
        Stream.of(all).forEach(each -> retransform(Stream.of(each)));
      }
    }
  }

  /** The JVM's own diagnostic command loads a jar that holds nothing but the entry point. */
  private static Instrumentation load()
      throws IOException, JMException, ReflectiveOperationException {
    String entry = Agent.class.getPackageName() + ".AgentEntry";
    var manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().putValue("Agent-Class", entry);
    manifest.getMainAttributes().putValue("Can-Retransform-Classes", "true");
    Path jar = Files.createTempFile("piecewise-agent", ".jar");
    try {
      try (var out = new JarOutputStream(Files.newOutputStream(jar), manifest)) {
        out.putNextEntry(new JarEntry(entry.replace('.', '/') + ".class"));
        out.write(bytesOf(entry));
      }
      Object answer =
          ManagementFactory.getPlatformMBeanServer()
              .invoke(
                  new ObjectName("com.sun.management:type=DiagnosticCommand"),
                  "jvmtiAgentLoad",
                  new Object[] {new String[] {'"' + jar.toString() + '"'}},
                  new String[] {String[].class.getName()});
      Object loaded =
          Class.forName(entry, true, ClassLoader.getSystemClassLoader())
              .getMethod("instrumentation")
              .invoke(null);
      if (loaded == null) {
        throw new IOException(String.valueOf(answer));
      }
      return (Instrumentation) loaded;
    } finally {
      if (!jar.toFile().delete()) {
        jar.toFile().deleteOnExit();
      }
    }
  }

  /** To add a jar to the boot class path instead would turn off class data sharing. */
  private static void defineHooks() throws IOException, ReflectiveOperationException {
    Class<?> unsafe = Class.forName("jdk.internal.misc.Unsafe");
    Method define =
        unsafe.getMethod(
            "defineClass",
            String.class,
            byte[].class,
            int.class,
            int.class,
            ClassLoader.class,
            ProtectionDomain.class);
    byte[] bytes = bytesOf(HOOKS);
    define.invoke(
        unsafe.getMethod("getUnsafe").invoke(null), HOOKS, bytes, 0, bytes.length, null, null);
    if (Class.forName(HOOKS).getClassLoader() != null) {
      throw new IllegalStateException(
          "The checker's class loader must leave " + HOOKS + " to its parent.");
    }
  }

  private static byte[] bytesOf(String className) throws IOException {
    try (InputStream in =
        Agent.class.getResourceAsStream('/' + className.replace('.', '/') + ".class")) {
      return in.readAllBytes();
    }
  }
}
