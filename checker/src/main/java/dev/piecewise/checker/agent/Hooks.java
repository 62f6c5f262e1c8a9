package dev.piecewise.checker.agent;

import java.lang.invoke.CallSite;
import java.lang.invoke.ConstantCallSite;
import java.lang.invoke.LambdaConversionException;
import java.lang.invoke.LambdaMetafactory;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;

/**
 * What instrumented code calls. It is defined in the boot class loader, so that the JDK and every
 * other loader see it, and so it may name only the JDK's types.
 */
public abstract class Hooks {
  /** Set before any code is instrumented. */
  private static Hooks listener;

  protected Hooks() {}

  protected final void listen() {
    listener = this;
  }

  /** Returns {@code subject}, or what is to be used in its place. */
  public static Object fire(Object subject, Object detail, int trap) {
    return listener.onTrap(subject, detail, trap);
  }

  /** The same, unless the subject is an enum. The compiler can often tell, and drops the call. */
  public static void fireUnlessEnum(Object subject, Object detail, int trap) {
    if (!(subject instanceof Enum<?>)) {
      listener.onTrap(subject, detail, trap);
    }
  }

  /** Takes the place of {@link LambdaMetafactory#metafactory}. */
  public static CallSite linkMethodReference(
      MethodHandles.Lookup caller,
      String name,
      MethodType factory,
      MethodType declared,
      MethodHandle target,
      MethodType actual)
      throws LambdaConversionException, ReflectiveOperationException {
    MethodHandle watched = listener.onMethodReference(caller, target);
    if (watched == target || factory.parameterCount() == 0) {
      return LambdaMetafactory.metafactory(caller, name, factory, declared, watched, actual);
    }
    // A receiver may be of a subtype, but what a static method captures must be of its very type.
    MethodType exact = factory.changeParameterType(0, watched.type().parameterType(0));
    CallSite site = LambdaMetafactory.metafactory(caller, name, exact, declared, watched, actual);
    return new ConstantCallSite(site.getTarget().asType(factory));
  }

  protected abstract Object onTrap(Object subject, Object detail, int trap);

  protected abstract MethodHandle onMethodReference(
      MethodHandles.Lookup caller, MethodHandle target) throws ReflectiveOperationException;
}
