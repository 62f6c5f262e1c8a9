package dev.piecewise.cli.bugs.schedule;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * One run of a schedule.
 *
 * @param ending {@link Schedule#CLEAN}, a violation's headline, or where the run went astray
 * @param story the schedule's lines, each followed by the steps that it caused
 */
public record Performance(String ending, List<Object> story) {
  public static Performance of(String schedule) {
    return of(schedule, new Schedule());
  }

  /** With a bug's classes before the real ones. A class loader costs far less than a process. */
  @SuppressWarnings("unchecked")
  public static Performance planted(String schedule, Path overlay)
      throws ReflectiveOperationException {
    Class<?> player = new StoreLoader(overlay).loadClass(Schedule.class.getName());
    return of(
        schedule,
        (BiFunction<String, Consumer<Object>, String>) player.getConstructor().newInstance());
  }

  private static Performance of(
      String schedule, BiFunction<String, Consumer<Object>, String> player) {
    var story = new ArrayList<Object>();
    return new Performance(player.apply(schedule, story::add), story);
  }

  public String told() {
    return story.stream().map(Object::toString).collect(Collectors.joining("\n"));
  }

  /** Has a store of its own, and shares the checker. */
  private static final class StoreLoader extends ClassLoader {
    private final Path overlay;

    StoreLoader(Path overlay) {
      super(Performance.class.getClassLoader());
      this.overlay = overlay;
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
      String file = name.replace('.', '/') + ".class";
      Path planted = overlay.resolve(file);
      try (InputStream in =
          Files.exists(planted) ? Files.newInputStream(planted) : getResourceAsStream(file)) {
        if (in == null) {
          throw new ClassNotFoundException(name);
        }
        byte[] code = in.readAllBytes();
        return defineClass(name, code, 0, code.length);
      } catch (IOException e) {
        throw new ClassNotFoundException(name, e);
      }
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
      if (!name.startsWith("dev.piecewise.store.")
          && !name.startsWith(Schedule.class.getPackageName())) {
        return super.loadClass(name, resolve);
      }
      synchronized (getClassLoadingLock(name)) {
        Class<?> loaded = findLoadedClass(name);
        return loaded != null ? loaded : findClass(name);
      }
    }
  }
}
