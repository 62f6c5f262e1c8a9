package dev.piecewise.examples.microraft;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import dev.piecewise.checker.drive.Driver;
import dev.piecewise.checker.drive.Library;
import dev.piecewise.checker.drive.Run;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.lang.reflect.Constructor;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;

/** A release of MicroRaft. Each is loaded with its own copy of the driver, when first needed. */
enum Release {
  V0_5("0.5"),
  V0_7("0.7");

  private static final String DRIVER = Release.class.getPackageName() + ".driver.";

  /**
   * Every node's builder makes one of these before it is given ours. It is never used, but its
   * thread group costs more than the rest of a run, so an empty class takes its place.
   */
  private static final String SPARE_EXECUTOR = "io.microraft.executor.impl.DefaultRaftNodeExecutor";

  final String version;
  private Constructor<? extends Driver> group;

  Release(String version) {
    this.version = version;
  }

  Library in(Setup setup) {
    return new Library("MicroRaft " + version, setup.nodes(), run -> newGroup(run, setup));
  }

  private Driver newGroup(Run run, Setup setup) {
    try {
      return group().newInstance(run, setup);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot load MicroRaft " + version, e);
    }
  }

  private synchronized Constructor<? extends Driver> group() throws ReflectiveOperationException {
    if (group == null) {
      group =
          new Loader(jar())
              .loadClass(DRIVER + "Group")
              .asSubclass(Driver.class)
              .getConstructor(Run.class, Setup.class);
    }
    return group;
  }

  private URL jar() {
    Path jar =
        Path.of(System.getProperty("piecewise.root", ""), "examples/microraft/target/releases")
            .resolve("microraft-" + version + ".jar");
    try {
      return jar.toRealPath().toUri().toURL();
    } catch (IOException e) {
      throw new UncheckedIOException("the build should have fetched " + jar, e);
    }
  }

  /** Defines the library, the driver and their logging afresh, and shares the rest. */
  private static final class Loader extends URLClassLoader {
    Loader(URL jar) {
      super(new URL[] {jar}, Release.class.getClassLoader());
      // The library runs as it does in production, even in a JVM that has assertions on.
      clearAssertionStatus();
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve)
        throws ClassNotFoundException {
      Class<?> loaded = findLoadedClass(name);
      if (loaded != null) {
        return loaded;
      } else if (name.equals(SPARE_EXECUTOR)) {
        return defineEmpty(name);
      } else if (name.startsWith("io.microraft.")) {
        return findClass(name);
      } else if (name.startsWith(DRIVER) || name.startsWith("org.slf4j.")) {
        return defineAgain(name);
      }
      return super.loadClass(name, resolve);
    }

    private Class<?> defineEmpty(String name) {
      byte[] bytes =
          ClassFile.of()
              .build(
                  ClassDesc.of(name),
                  type ->
                      type.withMethodBody(
                          INIT_NAME,
                          MTD_void,
                          ClassFile.ACC_PUBLIC,
                          code ->
                              code.aload(0)
                                  .invokespecial(CD_Object, INIT_NAME, MTD_void)
                                  .return_()));
      return defineClass(name, bytes, 0, bytes.length);
    }

    private Class<?> defineAgain(String name) throws ClassNotFoundException {
      try (InputStream file = getParent().getResourceAsStream(name.replace('.', '/') + ".class")) {
        if (file == null) {
          throw new ClassNotFoundException(name);
        }
        byte[] bytes = file.readAllBytes();
        return defineClass(name, bytes, 0, bytes.length);
      } catch (IOException e) {
        throw new ClassNotFoundException(name, e);
      }
    }

    @Override
    public Enumeration<URL> getResources(String name) throws IOException {
      return name.endsWith("SLF4JServiceProvider")
          ? Collections.enumeration(List.of(Release.class.getResource("log-provider")))
          : super.getResources(name);
    }
  }
}
