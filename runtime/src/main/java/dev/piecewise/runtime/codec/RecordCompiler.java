package dev.piecewise.runtime.codec;

import static java.lang.classfile.ClassFile.ACC_FINAL;
import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.constant.ConstantDescs.CD_Class;
import static java.lang.constant.ConstantDescs.CD_List;
import static java.lang.constant.ConstantDescs.CD_MethodHandle;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.codec.RecordSerializer.Component;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DynamicConstantDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Generates the class that writes and reads one record, with a few instructions for each component.
 * A record that it has no access to is reached through method handles, which is slower.
 */
final class RecordCompiler {
  private static final ClassDesc OUTPUT = describe(WireOutput.class);
  private static final ClassDesc INPUT = describe(WireInput.class);
  private static final ClassDesc CODE = describe(ValueCode.class);
  private static final ClassDesc BASE = describe(RecordCode.class);
  private static final ClassDesc ELEMENTS = describe(ListElements.class);
  private static final ClassDesc BYTES = describe(Bytes.class);
  private static final ClassDesc OPTIONAL = describe(Optional.class);
  private static final MethodTypeDesc INIT = MethodTypeDesc.of(CD_void, CD_Class, CD_int);
  private static final MethodTypeDesc WRITE = MethodTypeDesc.of(CD_void, OUTPUT, CD_Object);
  private static final MethodTypeDesc READ = MethodTypeDesc.of(CD_Object, INPUT);

  /** The local variables that hold the methods' parameters. */
  private static final int WIRE = 1;

  private static final int RECORD = 2;

  /** Becomes a static final field, which the JIT compiler folds. */
  private record Constant(String name, ClassDesc type, Object value) {}

  private final Class<?> type;
  private final List<Component> components;
  private final boolean isDirect;
  private final ClassDesc generated;
  private final List<Constant> constants = new ArrayList<>();

  RecordCompiler(Class<?> type, List<Component> components) {
    this.type = type;
    this.components = components;
    isDirect =
        isAccessible(type)
            && components.stream()
                .allMatch(
                    it ->
                        it.type().isPrimitive()
                            ? it.carrier().isPrimitive()
                            : isAccessible(it.type()));
    generated = ClassDesc.of(CODE.packageName(), type.getSimpleName() + "$Code");
  }

  RecordCode compile(int number) {
    byte[] bytes = ClassFile.of().build(generated, this::define);
    List<Object> values = constants.stream().map(Constant::value).toList();
    try {
      return MethodHandles.lookup()
          .defineHiddenClassWithClassData(bytes, values, true)
          .lookupClass()
          .asSubclass(RecordCode.class)
          .getDeclaredConstructor(Class.class, int.class)
          .newInstance(type, number);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot generate the code for " + type, e);
    }
  }

  private void define(ClassBuilder builder) {
    builder.withFlags(ACC_FINAL).withSuperclass(BASE);
    builder.withMethodBody(
        INIT_NAME,
        INIT,
        ACC_PUBLIC,
        code -> code.aload(0).aload(1).iload(2).invokespecial(BASE, INIT_NAME, INIT).return_());
    builder.withMethodBody("write", WRITE, ACC_PUBLIC, this::write);
    builder.withMethodBody("read", READ, ACC_PUBLIC, this::read);
    constants.forEach(it -> builder.withField(it.name(), it.type(), ACC_STATIC | ACC_FINAL));
    builder.withMethodBody(ConstantDescs.CLASS_INIT_NAME, MTD_void, ACC_STATIC, this::initialize);
  }

  private void initialize(CodeBuilder code) {
    for (int i = 0; i < constants.size(); i++) {
      Constant constant = constants.get(i);
      code.ldc(
          DynamicConstantDesc.ofNamed(
              ConstantDescs.BSM_CLASS_DATA_AT, ConstantDescs.DEFAULT_NAME, constant.type(), i));
      code.putstatic(generated, constant.name(), constant.type());
    }
    code.return_();
  }

  private void write(CodeBuilder code) {
    for (Component component : components) {
      TypeKind kind = TypeKind.from(component.carrier());
      int value = code.allocateLocal(kind);
      get(code, component);
      code.storeLocal(kind, value);
      if (kind == TypeKind.REFERENCE) {
        code.aload(value).ifThen(Opcode.IFNONNULL, then -> writeValue(then, component, value));
      } else {
        code.aload(WIRE).loadConstant(component.tag());
        code.loadLocal(kind, value).conversion(kind, TypeKind.LONG);
        call(code, OUTPUT, "signedField", CD_void, CD_int, CD_long);
      }
    }
    code.return_();
  }

  private void writeValue(CodeBuilder code, Component component, int value) {
    writeTag(code, component.tag());
    TypeSerializer element = elementOf(component);
    if (element == null) {
      writeWith(code, component.shape(), value);
    } else if (component.type() == List.class) {
      writeList(code, element, value);
    } else {
      code.aload(value).checkcast(OPTIONAL).aconst_null();
      call(code, OPTIONAL, "orElse", CD_Object, CD_Object);
      int content = code.allocateLocal(TypeKind.REFERENCE);
      code.dup().astore(content);
      code.ifThen(Opcode.IFNONNULL, then -> writeElement(then, element, content));
    }
    if (component.shape().isGroup()) {
      writeTag(code, Tags.endOf(component.tag()));
    }
  }

  /**
   * Null unless it is a list or an optional that gets a loop of its own. Every call in such a loop
   * has one usual target, which is not so in the {@link ContainerSerializer} that all others share.
   */
  private static TypeSerializer elementOf(Component component) {
    return (component.type() == List.class || component.type() == Optional.class)
            && component.shape() instanceof ContainerSerializer container
            && !container.holdsChanges()
        ? container.first()
        : null;
  }

  private void writeList(CodeBuilder code, TypeSerializer shape, int value) {
    int list = code.allocateLocal(TypeKind.REFERENCE);
    int size = code.allocateLocal(TypeKind.INT);
    int index = code.allocateLocal(TypeKind.INT);
    int element = code.allocateLocal(TypeKind.REFERENCE);
    code.aload(value).checkcast(CD_List);
    code.invokestatic(ELEMENTS, "withRandomAccess", MethodTypeDesc.of(CD_List, CD_List));
    code.dup().astore(list).invokeinterface(CD_List, "size", MethodTypeDesc.of(CD_int));
    code.istore(size).iconst_0().istore(index);
    Label next = code.newBoundLabel();
    Label end = code.newLabel();
    code.iload(index).iload(size).if_icmpge(end);
    code.aload(list).iload(index);
    code.invokeinterface(CD_List, "get", MethodTypeDesc.of(CD_Object, CD_int));
    code.dup().astore(element);
    code.ifThenElse(
        Opcode.IFNONNULL,
        present -> writeElement(present, shape, element),
        absent -> call(absent.aload(WIRE), OUTPUT, "nullElement", CD_void));
    code.iinc(index, 1).goto_(next).labelBinding(end);
  }

  private void writeElement(CodeBuilder code, TypeSerializer shape, int element) {
    int tag = Tags.of(TypeSerializer.FIRST_FIELD, shape.wireType());
    writeTag(code, tag);
    writeWith(code, shape, element);
    if (shape.isGroup()) {
      writeTag(code, Tags.endOf(tag));
    }
  }

  private void writeWith(CodeBuilder code, TypeSerializer shape, int value) {
    if (shape == ScalarSerializer.BYTES) {
      call(code.aload(WIRE).aload(value).checkcast(BYTES), OUTPUT, "bytes", CD_void, BYTES);
    } else {
      load(code, CODE, shape.code()).aload(WIRE).aload(value).invokeinterface(CODE, "write", WRITE);
    }
  }

  private static void writeTag(CodeBuilder code, int tag) {
    call(code.aload(WIRE).loadConstant(tag), OUTPUT, "tag", CD_void, CD_int);
  }

  /** Each component finds the next tag already read. If that is not its own, it is absent. */
  private void read(CodeBuilder code) {
    call(code.aload(WIRE), INPUT, "nextTag", CD_int).pop();
    int[] values = new int[components.size()];
    int field = TypeSerializer.TYPE_FIELD;
    for (int i = 0; i < values.length; i++) {
      Component component = components.get(i);
      for (field++; field < component.field(); field++) {
        call(code.aload(WIRE).loadConstant(field), INPUT, "skipField", CD_void, CD_int);
      }
      TypeKind kind = TypeKind.from(component.carrier());
      readComponent(code, component, kind);
      values[i] = code.allocateLocal(kind);
      code.storeLocal(kind, values[i]);
    }
    call(code.aload(WIRE).loadConstant(field), INPUT, "skipFieldsAfter", CD_void, CD_int);
    construct(code, values);
    code.areturn();
  }

  private void readComponent(CodeBuilder code, Component component, TypeKind kind) {
    if (kind == TypeKind.REFERENCE) {
      call(code.aload(WIRE), INPUT, "tag", CD_int).loadConstant(component.tag());
      code.ifThenElse(
          Opcode.IF_ICMPEQ,
          present -> readValue(present, component),
          absent -> loadAbsent(absent, component));
    } else {
      call(code.aload(WIRE).loadConstant(component.tag()), INPUT, "signedField", CD_long, CD_int);
      code.conversion(TypeKind.LONG, kind);
    }
  }

  private void readValue(CodeBuilder code, Component component) {
    TypeSerializer element = elementOf(component);
    if (element == null) {
      readField(code, component.tag(), () -> readWith(code, component.shape()));
    } else {
      readField(code, component.tag(), () -> readElements(code, element, component.type()));
    }
  }

  /** Leaves the value of the last tag on the stack, and reads the tag after it. */
  private static void readField(CodeBuilder code, int tag, Runnable content) {
    boolean isGroup = Tags.wireType(tag) == Tags.START_GROUP;
    if (isGroup) {
      call(code.aload(WIRE), INPUT, "enterGroup", CD_void);
    }
    content.run();
    if (isGroup) {
      call(code.aload(WIRE).loadConstant(tag), INPUT, "leaveGroup", CD_void, CD_int);
    }
    call(code.aload(WIRE), INPUT, "nextTag", CD_int).pop();
  }

  private void readWith(CodeBuilder code, TypeSerializer shape) {
    if (shape == ScalarSerializer.BYTES) {
      call(code.aload(WIRE), INPUT, "bytes", BYTES);
    } else {
      load(code, CODE, shape.code()).aload(WIRE).invokeinterface(CODE, "read", READ);
    }
  }

  private void readElements(CodeBuilder code, TypeSerializer shape, Class<?> container) {
    int tag = Tags.of(TypeSerializer.FIRST_FIELD, shape.wireType());
    int gathered = code.allocateLocal(TypeKind.REFERENCE);
    int count = code.allocateLocal(TypeKind.INT);
    code.aconst_null().astore(gathered).iconst_0().istore(count);
    call(code.aload(WIRE), INPUT, "nextTag", CD_int).pop();
    Label next = code.newBoundLabel();
    Label end = code.newLabel();
    call(code.aload(WIRE), INPUT, "isAtEnd", CD_boolean).ifne(end);
    call(code.aload(WIRE), INPUT, "tag", CD_int).loadConstant(tag);
    code.ifThenElse(
        Opcode.IF_ICMPEQ,
        present -> readField(present, tag, () -> readWith(present, shape)),
        absent ->
            readField(
                absent,
                Tags.NULL_ELEMENT,
                () -> call(absent.aload(WIRE), INPUT, "nullElement", CD_void).aconst_null()));
    code.aload(gathered).iload(count);
    code.invokestatic(ELEMENTS, "add", MethodTypeDesc.of(CD_Object, CD_Object, CD_Object, CD_int));
    code.astore(gathered).iinc(count, 1).goto_(next).labelBinding(end);
    code.aload(gathered).iload(count);
    code.invokestatic(
        ELEMENTS,
        container == List.class ? "toList" : "toOptional",
        MethodTypeDesc.of(describe(container), CD_Object, CD_int));
  }

  private void loadAbsent(CodeBuilder code, Component component) {
    if (component.shape() instanceof ContainerSerializer container) {
      load(code, CD_Object, container.empty());
    } else if (component.type().isPrimitive()) {
      // The constructor's handle widens it to a double if need be.
      load(code, CD_Object, 0f);
    } else {
      code.aconst_null();
    }
  }

  private void get(CodeBuilder code, Component component) {
    if (isDirect) {
      code.aload(RECORD).checkcast(describe(type));
      call(code, describe(type), component.name(), describe(component.type()));
    } else {
      MethodHandle getter = getter(component);
      invoke(load(code, CD_MethodHandle, getter).aload(RECORD), getter);
    }
  }

  private void construct(CodeBuilder code, int[] values) {
    if (isDirect) {
      code.new_(describe(type)).dup();
      loadAll(code, values);
      List<ClassDesc> parameters = components.stream().map(it -> describe(it.type())).toList();
      code.invokespecial(describe(type), INIT_NAME, MethodTypeDesc.of(CD_void, parameters));
    } else {
      MethodHandle constructor = constructor();
      loadAll(load(code, CD_MethodHandle, constructor), values);
      invoke(code, constructor);
    }
  }

  private void loadAll(CodeBuilder code, int[] values) {
    for (int i = 0; i < values.length; i++) {
      Component component = components.get(i);
      code.loadLocal(TypeKind.from(component.carrier()), values[i]);
      if (isDirect && !component.type().isPrimitive()) {
        code.checkcast(describe(component.type()));
      }
    }
  }

  /** Whether generated code may name this class. */
  private static boolean isAccessible(Class<?> named) {
    ClassLoader loader = named.getClassLoader();
    return Modifier.isPublic(named.getModifiers())
        && (loader == null || loader.equals(RecordCompiler.class.getClassLoader()));
  }

  private MethodHandle getter(Component component) {
    try {
      Field field = type.getDeclaredField(component.name());
      field.setAccessible(true);
      MethodHandle getter = MethodHandles.lookup().unreflectGetter(field);
      return getter.asType(getter.type().erase().changeReturnType(component.carrier()));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot look inside " + type, e);
    }
  }

  private MethodHandle constructor() {
    try {
      Constructor<?> canonical =
          type.getDeclaredConstructor(
              components.stream().map(Component::type).toArray(Class<?>[]::new));
      canonical.setAccessible(true);
      Class<?>[] carriers = components.stream().map(Component::carrier).toArray(Class<?>[]::new);
      return MethodHandles.lookup()
          .unreflectConstructor(canonical)
          .asFixedArity()
          .asType(MethodType.methodType(Object.class, carriers));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot construct " + type, e);
    }
  }

  private CodeBuilder load(CodeBuilder code, ClassDesc declared, Object value) {
    constants.add(new Constant("constant" + constants.size(), declared, value));
    return code.getstatic(generated, constants.getLast().name(), declared);
  }

  private static CodeBuilder invoke(CodeBuilder code, MethodHandle handle) {
    return code.invokevirtual(
        CD_MethodHandle, "invokeExact", handle.type().describeConstable().orElseThrow());
  }

  private static CodeBuilder call(
      CodeBuilder code, ClassDesc owner, String name, ClassDesc result, ClassDesc... parameters) {
    return code.invokevirtual(owner, name, MethodTypeDesc.of(result, parameters));
  }

  private static ClassDesc describe(Class<?> known) {
    return known.describeConstable().orElseThrow();
  }
}
