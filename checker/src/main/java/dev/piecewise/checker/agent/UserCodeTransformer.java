package dev.piecewise.checker.agent;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.FieldRefEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.reflect.AccessFlag;
import java.security.ProtectionDomain;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** Puts hooks at the call sites of user code that {@link JdkCalls} does not know to be pure. */
final class UserCodeTransformer implements ClassFileTransformer {
  @Override
  public byte[] transform(
      ClassLoader loader, String name, Class<?> redefined, ProtectionDomain domain, byte[] bytes) {
    if (loader == null || name == null || CodeOrigin.of(name, loader, domain) != CodeOrigin.USER) {
      return null;
    }
    try {
      ClassModel type = MethodEdit.CLASS_FILES.parse(bytes);
      return survey(type, loader)
          ? MethodEdit.apply(type, method -> editOf(type, method, loader))
          : null;
    } catch (RuntimeException e) {
      return withEntryHooksOnly(name, bytes);
    }
  }

  /** Hooks can take a method past 64 KB, or a jump past 32 KB. These move no jump's ends apart. */
  private static byte[] withEntryHooksOnly(String name, byte[] bytes) {
    try {
      ClassModel type = MethodEdit.CLASS_FILES.parse(bytes);
      if (namesClasses(type)) {
        return MethodEdit.apply(type, _ -> new EntryHook(type));
      }
    } catch (RuntimeException _) {
      // The JVM would drop this in silence.
    }
    Agent.UNHOOKED.add(name.replace('/', '.'));
    return null;
  }

  private record EntryHook(ClassModel type) implements MethodEdit {
    @Override
    public void atStart(CodeBuilder code) {
      Trap.ENTERS_UNWATCHED.tell(code.ldc(type.thisClass()));
    }

    @Override
    public void replace(CodeBuilder code, CodeElement element) {
      code.with(element);
    }
  }

  /** Older class files cannot load a class as a constant. */
  private static boolean namesClasses(ClassModel type) {
    return type.majorVersion() >= ClassFile.JAVA_5_VERSION;
  }

  private static boolean hasStaticVariable(ClassModel type) {
    for (FieldModel field : type.fields()) {
      if (field.flags().has(AccessFlag.STATIC)
          && !field.flags().has(AccessFlag.FINAL)
          && !field.flags().has(AccessFlag.SYNTHETIC)) {
        return true;
      }
    }
    return false;
  }

  /** For a class that is loaded already. To retransform one costs far more than to read it. */
  static boolean mayChange(Class<?> type) {
    return classFileOf(type).map(it -> survey(it, type.getClassLoader())).orElse(true);
  }

  static Optional<ClassModel> classFileOf(Class<?> type) {
    return parse(type.getResourceAsStream('/' + CodeOrigin.nameOf(type) + ".class"));
  }

  static Optional<ClassModel> classFileOf(String name, ClassLoader loader) {
    return parse(loader.getResourceAsStream(name + ".class"));
  }

  private static Optional<ClassModel> parse(InputStream in) {
    try (in) {
      return in == null
          ? Optional.empty()
          : Optional.of(MethodEdit.CLASS_FILES.parse(in.readAllBytes()));
    } catch (IOException | IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  /** Notes what others need to know of a class, and returns whether it may need hooks. */
  private static boolean survey(ClassModel type, ClassLoader loader) {
    String name = type.thisClass().asInternalName();
    IdentityHashes.noteRecord(type);
    boolean calls = false;
    Set<String> fields = new HashSet<>();
    for (PoolEntry entry : type.constantPool()) {
      if (entry instanceof FieldRefEntry field) {
        fields.add(field.name().stringValue());
      } else if (entry instanceof MemberRefEntry method) {
        calls = calls || kindOf(method) != JdkCalls.PURE;
      }
    }
    return StaticInitializers.noteClass(name, fields)
        || calls
        || hasStaticVariable(type)
        || StateHooks.areNeededIn(type, loader);
  }

  private static JdkCalls kindOf(MemberRefEntry method) {
    return JdkCalls.of(
        method.owner().asInternalName(), method.name().stringValue(), method.type().stringValue());
  }

  private static MethodEdit editOf(ClassModel type, MethodModel method, ClassLoader loader) {
    boolean namesClasses = namesClasses(type);
    boolean isStateful = namesClasses && hasStaticVariable(type);
    boolean atEntry =
        namesClasses
            && !method.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME)
            && StaticInitializers.watchesClass(type.thisClass().asInternalName());
    var stateHooks = new StateHooks(type, method, loader);
    return new MethodEdit() {
      @Override
      public void atStart(CodeBuilder code) {
        if (isStateful) {
          Trap.ENTERS_STATEFUL.tell(code.ldc(type.thisClass()));
        }
        if (atEntry) {
          Trap.USES_CLASS.tell(code.ldc(type.thisClass()));
        }
      }

      @Override
      public void replace(CodeBuilder code, CodeElement element) {
        stateHooks.before(code, element);
        switch (element) {
          case InvokeInstruction call -> watch(code, call, method);
          case InvokeDynamicInstruction site when isWatchedReference(site) -> relink(code, site);
          case FieldInstruction read
              when read.opcode() == Opcode.GETSTATIC
                  && namesClasses
                  && StaticInitializers.watchesField(read.name().stringValue()) ->
              Trap.USES_CLASS
                  .fire(code.with(read).ldc(read.owner()).ldc(read.name().stringValue()))
                  .pop();
          default -> code.with(element);
        }
      }
    };
  }

  private static void watch(CodeBuilder code, InvokeInstruction call, MethodModel caller) {
    JdkCalls kind = kindOf(call.method());
    String owner = call.owner().asInternalName();
    String label = kind == JdkCalls.PURE ? "" : JdkCalls.label(owner, call.name().stringValue());
    switch (kind) {
      case PURE, REFLECTION, ATOMIC_WRITE -> {}
      case VOLATILE -> Trap.CALLS_VOLATILE.tell(code.ldc(label));
      case VOLATILE_IF_TRUE -> {
        var boxing = MethodTypeDesc.of(ConstantDescs.CD_Boolean, ConstantDescs.CD_boolean);
        code.dup().invokestatic(ConstantDescs.CD_Boolean, "valueOf", boxing);
        Trap.CALLS_VOLATILE.fire(code.ldc(label).swap()).pop();
      }
      case UNKNOWN -> Trap.CALLS_UNKNOWN.tell(code.ldc(label));
      case IDENTITY_HASH -> hashes(Trap.HASHES_IDENTITY, code.ldc(label), caller);
      case HASH_OF_ELEMENTS -> hashes(Trap.HASHES_ELEMENTS, code.dup(), caller);
      case HASH -> {
        if (call.opcode() == Opcode.INVOKESPECIAL && owner.equals("java/lang/Object")) {
          hashes(Trap.HASHES_IDENTITY, code.ldc(label), caller);
        } else {
          hashes(Trap.HASHES, code.dup(), caller);
        }
      }
    }
    code.with(call);
    if (kind == JdkCalls.REFLECTION) {
      Trap.REFLECTS.tell(code.dup());
    }
  }

  /**
   * Every look-up in a hash table passes the hooks in {@code hashCode}, so those say where they
   * are.
   */
  private static void hashes(Trap trap, CodeBuilder code, MethodModel caller) {
    trap.fire(caller.methodName().equalsString("hashCode") ? code.ldc("") : code.aconst_null())
        .pop();
  }

  /** A method reference has no call site in user code, until it is given one. */
  private static boolean isWatchedReference(InvokeDynamicInstruction site) {
    var bootstrap = site.invokedynamic().bootstrap();
    return bootstrap.bootstrapMethod().reference().name().equalsString("metafactory")
        && bootstrap.arguments().size() == 3
        && bootstrap.arguments().get(1) instanceof MethodHandleEntry target
        && kindOf(target.reference()) != JdkCalls.PURE;
  }

  private static void relink(CodeBuilder code, InvokeDynamicInstruction site) {
    code.invokedynamic(
        DynamicCallSiteDesc.of(
            MethodHandleDesc.ofMethod(
                DirectMethodHandleDesc.Kind.STATIC,
                Trap.HOOKS,
                "linkMethodReference",
                site.bootstrapMethod().invocationType()),
            site.name().stringValue(),
            site.typeSymbol(),
            site.bootstrapArgs().toArray(ConstantDesc[]::new)));
  }
}
