package dev.piecewise.runtime;

import dev.piecewise.machine.Blueprint;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Which class answers under some interfaces, on which threads, and with what disk.
 *
 * @param factory is given the new machine's address under its main interface
 * @param faces the main one first; its name and the machine's identify the disk
 * @param pools the memory that its machines draw on, by name; any other name has no limit
 * @param mail how the messages count that are on their way to its machines from other threads
 */
public record MachineBinding(
    Function<Ref<?>, ? extends Machine<?>> factory,
    List<Interface<?>> faces,
    StorageKind storage,
    Placing placing,
    Map<String, MemoryPool> pools,
    Mail mail) {
  /** How a machine with a name is given its thread. */
  public enum Placing {
    IN_TURN,
    BY_NAME,
    APART
  }

  /** Local links neither drop nor block, so a large message counts against its sender's pool. */
  public record Mail(MemoryPool pool, ToLongFunction<Object> bytes) {
    static final Mail UNCOUNTED = new Mail(new MemoryPool(0), _ -> 0);
  }

  /** With no disk. */
  public static MachineBinding of(
      Function<Ref<?>, ? extends Machine<?>> factory, Interface<?> main, Interface<?>... others) {
    List<Interface<?>> faces = Stream.concat(Stream.of(main), Stream.of(others)).toList();
    return new MachineBinding(
        factory, faces, StorageKind.NONE, Placing.IN_TURN, Map.of(), Mail.UNCOUNTED);
  }

  public static MachineBinding of(Blueprint blueprint) {
    List<Interface<?>> faces = blueprint.interfaces();
    return of(
        blueprint.factory(), faces.getFirst(), faces.stream().skip(1).toArray(Interface<?>[]::new));
  }

  public MachineBinding storing(StorageKind otherStorage) {
    return new MachineBinding(factory, faces, otherStorage, placing, pools, mail);
  }

  /**
   * Lets the name alone decide the thread. Machines of one name then share it, whatever their
   * classes, and those on two nodes talk without changing threads. Otherwise names are dealt to the
   * event loops in turn. A machine with a generated name stays on its creator's thread instead.
   */
  public MachineBinding placedByName() {
    return new MachineBinding(factory, faces, storage, Placing.BY_NAME, pools, mail);
  }

  /** Runs its machines on a thread that has no sockets and no others, so load never delays them. */
  public MachineBinding placedApart() {
    return new MachineBinding(factory, faces, storage, Placing.APART, pools, mail);
  }

  public MachineBinding drawingOn(Map<String, MemoryPool> otherPools) {
    return new MachineBinding(factory, faces, storage, placing, otherPools, mail);
  }

  public MachineBinding countingMail(MemoryPool pool, ToLongFunction<Object> bytes) {
    return new MachineBinding(factory, faces, storage, placing, pools, new Mail(pool, bytes));
  }

  Interface<?> main() {
    return faces.getFirst();
  }
}
