package dev.piecewise.checker;

import static dev.piecewise.checker.BeyondTheMachineTest.assertNamed;
import static dev.piecewise.checker.BeyondTheMachineTest.assertRefused;
import static dev.piecewise.checker.BeyondTheMachineTest.doing;
import static dev.piecewise.checker.Fixtures.OPTIONS;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.MTD_void;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import org.junit.jupiter.api.Test;

/** Static state that no instruction names is compared all the same. B492, B504 and B510. */
class HiddenStateTest {
  private interface Deed {
    void run() throws Throwable;
  }

  private static Check reflecting(Deed deed) {
    return doing(() -> run(deed));
  }

  private static void run(Deed deed) {
    try {
      deed.run();
    } catch (Throwable failure) {
      throw new AssertionError(failure);
    }
  }

  // No code of these runs.
  static final class ByHandle {
    static int starts;
  }

  static final class BySetter {
    static int starts;
  }

  static final class ByField {
    static int starts;
  }

  static final class ByList {
    static int starts;
  }

  static final class ByNewHandle {
    static int starts;
  }

  static final class OnlyRead {
    static int starts;
  }

  @SuppressWarnings("ImmutableEnumChecker") // That is its bug.
  enum Ballot {
    MAIN;
    volatile int starts;
  }

  private static final VarHandle HANDLE;
  private static final MethodHandle SETTER;
  private static final AtomicIntegerFieldUpdater<Ballot> UPDATER =
      AtomicIntegerFieldUpdater.newUpdater(Ballot.class, "starts");

  static {
    try {
      var lookup = MethodHandles.lookup();
      HANDLE = lookup.findStaticVarHandle(ByHandle.class, "starts", int.class);
      SETTER =
          MethodHandles.insertArguments(
              lookup.findStaticSetter(BySetter.class, "starts", int.class), 0, 7);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(e.getMessage(), e);
    }
  }

  @Test
  void aHandleOrAnUpdaterHidesNothing() {
    assertNamed(doing(() -> HANDLE.getAndAdd(1)), "ByHandle.starts");
    assertNamed(doing(() -> UPDATER.incrementAndGet(Ballot.values()[0])), "Ballot.MAIN");
    for (int search = 0; search < 2; search++) {
      assertNamed(reflecting(() -> SETTER.invoke()), "BySetter.starts");
    }
  }

  @Test
  void norDoesALookUpInTheHandler() {
    assertNamed(
        reflecting(() -> ByField.class.getDeclaredField("starts").setInt(null, 1)),
        "ByField.starts");
    assertNamed(
        reflecting(() -> ByList.class.getDeclaredFields()[0].setInt(null, 1)), "ByList.starts");
    assertNamed(
        reflecting(
            () ->
                MethodHandles.lookup()
                    .findStaticVarHandle(ByNewHandle.class, "starts", int.class)
                    .set(1)),
        "ByNewHandle.starts");
  }

  @Test
  void butAFieldMayBeReadSoAndChangeBetweenSearches() {
    Check check = reflecting(() -> OnlyRead.class.getDeclaredField("starts").getInt(null));
    for (OnlyRead.starts = 0; OnlyRead.starts < 2; OnlyRead.starts++) {
      assertPasses(check);
    }
  }

  @Test
  void aSystemPropertyIsStaticState() {
    Check check = doing(() -> System.setProperty("till.open", "yes"));
    try {
      for (int search = 0; search < 2; search++) {
        assertNamed(check, "the system property till.open");
      }
      System.clearProperty("till.open");
      assertPasses(doing(() -> {}));
      assertPasses(check.ignoringStatic("till.open"));
    } finally {
      System.clearProperty("till.open");
    }
  }

  @Test
  void soIsAFieldOfAnOldClassFile() {
    assertNamed(doing(() -> Generated.OLD.run()), "OldCounter.starts");
  }

  @Test
  void aClassWithNoRoomForHooksStopsOnlyTheChecksThatEnterIt() {
    assertPasses(doing(() -> {}));
    assertRefused(
        doing(() -> Generated.HUGE.run()).ignoringStatic("HugeCounter"),
        "cannot watch",
        "HugeCounter");
    assertRefused(
        OrdinaryCodeTest.inALibrary(
            () -> {
              Generated.HUGE.run();
              return "done";
            }),
        "cannot watch");
    assertPasses(doing(() -> {}));
  }

  /** The second JVM makes them anew. */
  private static final class Generated {
    static final Runnable OLD;
    static final Runnable HUGE;

    static {
      try {
        OLD = counter("OldCounter", ClassFile.JAVA_8_VERSION, 1);
        HUGE = counter("HugeCounter", ClassFile.JAVA_21_VERSION, 7_000);
      } catch (ReflectiveOperationException e) {
        throw new LinkageError(e.getMessage(), e);
      }
    }
  }

  /** It sets a static field so many times. */
  private static Runnable counter(String name, int version, int writes)
      throws ReflectiveOperationException {
    var self = ClassDesc.of(HiddenStateTest.class.getPackageName(), name);
    byte[] bytes =
        ClassFile.of()
            .build(
                self,
                type ->
                    type.withVersion(version, 0)
                        .withInterfaceSymbols(ClassDesc.of("java.lang.Runnable"))
                        .withField("starts", CD_int, ClassFile.ACC_STATIC)
                        .withMethodBody(
                            "<init>",
                            MTD_void,
                            ClassFile.ACC_PUBLIC,
                            code ->
                                code.aload(0)
                                    .invokespecial(CD_Object, "<init>", MTD_void)
                                    .return_())
                        .withMethodBody(
                            "run",
                            MTD_void,
                            ClassFile.ACC_PUBLIC,
                            code -> {
                              for (int write = 0; write < writes; write++) {
                                code.iconst_1().putstatic(self, "starts", CD_int);
                              }
                              code.return_();
                            }));
    return (Runnable)
        MethodHandles.lookup().defineClass(bytes).getDeclaredConstructor().newInstance();
  }

  private static void assertPasses(Check check) {
    Result result = check.run(OPTIONS);
    assertThat(result.verdict()).as(result.report()).isEqualTo(Verdict.EXHAUSTED);
  }
}
