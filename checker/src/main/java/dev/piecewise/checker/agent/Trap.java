package dev.piecewise.checker.agent;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;

import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;

/** What a hook tells of. Each has a subject, and some have a detail. */
enum Trap {
  /** A walk through the subject, a set or map, begins. */
  ITERATES,
  /** The subject is a new stream of the detail, a collection. */
  STREAMS,
  /** The subject, a set or map, is about to be filled from the detail. */
  FILLS,
  /** The subject, a hash map, has a bucket that is about to become a tree. */
  TREEIFIES,
  /** User code asks for the subject's hash code. A detail says that it is in {@code hashCode}. */
  HASHES,
  /** It asks for a hash code of the elements of the subject, an array. */
  HASHES_ELEMENTS,
  /** It asks for an identity hash, by the method that the subject names. */
  HASHES_IDENTITY,
  /** The subject is printed by {@link Object#toString}. */
  PRINTS,
  /** The subject is a new generator without a seed. */
  MAKES_UNSEEDED,
  /** The subject, a generator, is given a seed. */
  SEEDS,
  /** The subject, a generator, is asked for a number. */
  DRAWS,
  /** The JDK reads a clock or entropy, or hands work to another thread. */
  READS_IN_THE_JDK,
  /**
   * User code calls the method that the subject names, which is {@link JdkCalls#VOLATILE} unless
   * the detail is false.
   */
  CALLS_VOLATILE,
  /** The same for one that is {@link JdkCalls#UNKNOWN}. */
  CALLS_UNKNOWN,
  /** The JVM is about to be ended. */
  EXITS,
  /** The subject is a new thread. */
  MAKES_THREAD,
  /** User code compares the subject and the detail, which may be values, with {@code ==}. */
  COMPARES,
  /** An identity map looks for the subject, which may be a value. */
  LOOKS_UP_IDENTITY,
  /** It reads the subject, an atomic reference, for a swap. The detail names this read. */
  READS_REFERENCE,
  /** It writes the subject, an atomic reference. */
  WRITES_REFERENCE,
  /**
   * It swaps the subject, and expects the result of the read that the detail names. The hook
   * returns what is held, unless that is sure to be this very result.
   */
  SWAPS_REFERENCE,
  /** User code has read the subject from the static field that the detail names. */
  READS_STATIC,
  /** It writes the static field that the subject names. */
  WRITES_STATIC,
  /** It is about to read or write the field that the detail names, of what may be an enum. */
  USES_ENUM_FIELD,
  /** Reflection has found the subject: a class, a member, a handle or an array of members. */
  REFLECTS,
  /** Code of the subject, a class, runs. Or the static field that the detail names was read. */
  USES_CLASS,
  /** Code of the subject runs, a class with a static field that is not final. */
  ENTERS_STATEFUL,
  /** Code of the subject runs, a class that has no room for other hooks. */
  ENTERS_UNWATCHED;

  static final ClassDesc HOOKS = ClassDesc.of(Agent.HOOKS);

  private static final MethodTypeDesc FIRE =
      MethodTypeDesc.of(CD_Object, CD_Object, CD_Object, CD_int);

  /** Takes a subject and a detail from the operand stack, and leaves the hook's result there. */
  CodeBuilder fire(CodeBuilder code) {
    return code.loadConstant(ordinal()).invokestatic(HOOKS, "fire", FIRE);
  }

  /** Takes a subject and a detail, and leaves nothing. No hook fires for an enum. */
  void tellUnlessEnum(CodeBuilder code) {
    code.loadConstant(ordinal())
        .invokestatic(HOOKS, "fireUnlessEnum", FIRE.changeReturnType(CD_void));
  }

  /** Takes a subject from the operand stack, and leaves nothing. */
  void tell(CodeBuilder code) {
    fire(code.aconst_null()).pop();
  }
}
