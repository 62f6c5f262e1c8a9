package dev.piecewise.checker.secondjvm;

import dev.piecewise.checker.agent.Agent;
import dev.piecewise.checker.agent.MethodReferences;
import java.io.NotSerializableException;
import java.io.Serializable;
import java.lang.invoke.LambdaConversionException;
import java.lang.invoke.LambdaMetafactory;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleInfo;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * How to make the class of a lambda again in another JVM.
 *
 * @param host the class that made it
 * @param factoryType takes what it captures, and returns its interface
 * @param name of the interface's method, which has the type {@code declared}
 * @param owner has the method that is its body, which is {@code <init>} for a constructor
 */
record LambdaRecipe(
    Class<?> host,
    MethodType factoryType,
    String name,
    MethodType declared,
    Class<?> owner,
    String body,
    MethodType bodyType)
    implements Serializable {

  private static final Map<Class<?>, LambdaRecipe> RECIPES = new ConcurrentHashMap<>();
  private static final Map<LambdaRecipe, MethodHandle> FACTORIES = new ConcurrentHashMap<>();

  static LambdaRecipe of(Class<?> lambda) throws Throwable {
    LambdaRecipe known = RECIPES.get(lambda);
    if (known != null) {
      return known;
    }
    int suffix = lambda.getName().indexOf("$$Lambda");
    if (suffix < 0) {
      throw new NotSerializableException(lambda.getName());
    }
    Method method = lambda.getDeclaredMethods()[0];
    Executable body = bodyOf(lambda);
    var recipe =
        new LambdaRecipe(
            Class.forName(lambda.getName().substring(0, suffix), false, lambda.getClassLoader()),
            MethodType.methodType(
                lambda.getInterfaces()[0],
                ObjectTransfer.fieldsOf(lambda).stream().<Class<?>>map(Field::getType).toList()),
            method.getName(),
            typeOf(method),
            body.getDeclaringClass(),
            body instanceof Method ? body.getName() : "<init>",
            typeOf(body));
    RECIPES.put(lambda, recipe);
    return recipe;
  }

  private static MethodType typeOf(Executable member) {
    return MethodType.methodType(
        member instanceof Method method ? method.getReturnType() : void.class,
        member.getParameterTypes());
  }

  /** Only its constant pool tells what a lambda calls. The rest of its calls box and unbox. */
  private static Executable bodyOf(Class<?> lambda) throws Throwable {
    MethodHandles.Lookup trusted = Agent.trustedLookup();
    Class<?> pools = Class.forName("jdk.internal.reflect.ConstantPool");
    Object pool =
        trusted
            .findVirtual(Class.class, "getConstantPool", MethodType.methodType(pools))
            .invoke(lambda);
    int size = (int) trusted.unreflect(pools.getMethod("getSize")).invoke(pool);
    MethodHandle tagAt = trusted.unreflect(pools.getMethod("getTagAt", int.class));
    MethodHandle methodAt = trusted.unreflect(pools.getMethod("getMethodAt", int.class));
    var calls = new ArrayList<Executable>();
    for (int at = 1; at < size; at++) {
      if (tagAt.invoke(pool, at).toString().endsWith("METHODREF")) {
        calls.add((Executable) methodAt.invoke(pool, at));
      }
    }
    calls.removeIf(call -> call.getDeclaringClass() == lambda);
    // Its constructor calls that of Object, as does the lambda Object::new.
    Executable body =
        Stream.of(
                calls.stream().filter(call -> !boxes(call) && !constructsAnObject(call)),
                calls.stream().filter(LambdaRecipe::boxes),
                calls.stream())
            .flatMap(each -> each)
            .findFirst()
            .orElseThrow();
    Optional<MethodHandleInfo> referred =
        MethodReferences.targetOf(body.getDeclaringClass().getName());
    return referred.isPresent() ? referred.get().reflectAs(Executable.class, trusted) : body;
  }

  private static boolean boxes(Executable call) {
    Class<?> type = call.getDeclaringClass();
    return (type == Number.class || MethodType.methodType(type).hasWrappers())
        && call.getName().matches("valueOf|[a-z]+Value")
        && Stream.of(call.getParameterTypes()).allMatch(Class::isPrimitive);
  }

  private static boolean constructsAnObject(Executable call) {
    return call instanceof Constructor<?> && call.getDeclaringClass() == Object.class;
  }

  int captures() {
    return factoryType.parameterCount();
  }

  /** Takes what the lambda captures. */
  MethodHandle factory() throws ReflectiveOperationException, LambdaConversionException {
    MethodHandle known = FACTORIES.get(this);
    if (known != null) {
      return known;
    }
    MethodHandles.Lookup caller = Agent.trustedLookup().in(host);
    MethodHandle target = MethodReferences.watched(caller, target(caller));
    MethodHandle factory =
        LambdaMetafactory.metafactory(
                caller, name, factoryType, declared, target, narrowed(target.type()))
            .getTarget();
    FACTORIES.put(this, factory);
    return factory;
  }

  private MethodHandle target(MethodHandles.Lookup caller) throws ReflectiveOperationException {
    if (body.equals("<init>")) {
      return caller.findConstructor(owner, bodyType);
    }
    Method method = owner.getDeclaredMethod(body, bodyType.parameterArray());
    return Modifier.isStatic(method.getModifiers())
        ? caller.findStatic(owner, body, bodyType)
        : caller.findVirtual(owner, body, bodyType);
  }

  /** The interface's method, with the types that its generic parameters must have had. */
  private MethodType narrowed(MethodType target) {
    List<Class<?>> taken = target.wrap().parameterList();
    MethodType narrowed = declared;
    for (int at = 0; at < declared.parameterCount(); at++) {
      Class<?> wanted = taken.get(captures() + at);
      if (declared.parameterType(at).isAssignableFrom(wanted)) {
        narrowed = narrowed.changeParameterType(at, wanted);
      }
    }
    return narrowed;
  }
}
