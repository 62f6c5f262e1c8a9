package dev.piecewise.checker.agent;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/** What it means that user code calls a method. What is not listed here is {@link #UNKNOWN}. */
enum JdkCalls {
  /**
   * Its result follows from its arguments, the program and its configuration. If the JVM's choices
   * can show in it, it has a hook of its own in {@link JdkTransformer}.
   */
  PURE,
  /** A clock, a generator or a thread, which two calls in one JVM would not find alike either. */
  VOLATILE,
  /** It makes a stream, which is parallel if its last argument says so. */
  VOLATILE_IF_TRUE,
  UNKNOWN,
  HASH,
  HASH_OF_ELEMENTS,
  IDENTITY_HASH,
  /** It finds a class or its members. */
  REFLECTION,
  /** It writes an atomic reference, or swaps by identity. See {@link SwapHooks}. */
  ATOMIC_WRITE;

  static final String ATOMIC_REFERENCE = "java/util/concurrent/atomic/AtomicReference";
  static final String SWAPS = "(weakC|c)ompareAnd\\w+";
  static final String ATOMIC_WRITES = "set(Plain|Opaque|Release)?|lazySet|getAnd\\w+|\\w+AndGet";

  private static final Pattern ATOMIC_WRITE_CALLS =
      anyOf(
          ATOMIC_REFERENCE + "\\.(" + ATOMIC_WRITES + ")\\(",
          "(" + ATOMIC_REFERENCE + "\\w*|java/lang/invoke/VarHandle)\\." + SWAPS);

  private static final Pattern VOLATILE_CALLS =
      anyOf(
          "java/lang/System\\.(currentTimeMillis|nanoTime)\\(",
          "java/util/\\w*Calendar\\.getInstance\\(",
          "java/util/(Date|GregorianCalendar|SplittableRandom)\\.<init>\\(\\)",
          "java/util/GregorianCalendar\\.<init>\\(L",
          "java/util/Collections\\.shuffle\\(Ljava/util/List;\\)",
          "java/lang/(Strict)?Math\\.random\\(",
          "java/util/random/RandomGenerator(\\$\\w+)?\\.(getDefault|of)\\(",
          "java/util/random/RandomGeneratorFactory\\.create\\(\\)",
          "java/util/concurrent/ThreadLocalRandom\\.current\\(",
          "java/lang/Thread(\\$[\\w$]+)?\\.(start|getName|getId|threadId|activeCount|getAll)",
          "java/util/concurrent/\\w*(ExecutorService|PoolExecutor|ForkJoinPool)"
              + "\\.(execute|submit|invoke|schedule)",
          "java/util/concurrent/Complet\\w+\\.\\w+Async\\(",
          "java/util/[\\w/]+\\.parallel(Stream|SetAll|Prefix)?\\(",
          "java/text/SimpleDateFormat\\.get2DigitYearStart\\(",
          "java/util/Timer\\.schedule");

  /** The exceptions within the pure packages. */
  private static final Pattern UNKNOWN_CALLS =
      anyOf(
          "java/lang/Process\\w*[.$]",
          "java/lang/Runtime\\.(?!getRuntime|version|availableProcessors|\\w+ShutdownHook|gc)",
          "java/lang/System\\.(?!arraycopy|\\w+Propert|getenv|lineSeparator|getLogger|gc"
              + "|getSecurityManager)",
          "java/(io|nio/file)/[\\w/]+\\.(lastModified|getLastModified|creationTime|lastAccess"
              + "|get(Free|Usable|Unallocated)Space)");

  private static final Pattern PURE_CALLS =
      anyOf(
          "java/lang/((annotation|constant|invoke|ref|reflect|runtime)/)?[\\w$]+\\.",
          "java/(io|math|text|time|lang/classfile|nio/(charset|file))/",
          "java/util/((concurrent|function|jar|logging|random|regex|stream|zip)/|[\\w$]+\\.)",
          "java/nio/(\\w+|channels/(Channels|FileChannel|\\w*ByteChannel))[.$]",
          "java/net/(UR[IL]\\w*|InetSocketAddress)\\.",
          "java/net/Inet\\d?Address\\.(?!getLocalHost|getAllByName|isReachable)",
          "java/security/(MessageDigest|Digest\\w+|SecureRandom|AccessController)\\.",
          "javax/crypto/(Mac\\.|spec/)",
          "java/sql/(Date|Time|Timestamp)\\.",
          "(javax/xml|org/w3c|org/xml)/",
          "sun/misc/Unsafe\\.",
          "[\\w/]+(Exception|Error)\\.");

  private static final Pattern REFLECTIVE_CALLS =
      anyOf(
          "java/lang/Class\\.(forName|get(Declared)?(Methods?|Constructors?|Fields?))\\(",
          "java/util/concurrent/atomic/\\w+FieldUpdater\\.newUpdater\\(",
          "java/lang/invoke/MethodHandles\\$Lookup\\.(find(Static|Virtual|Constructor)"
              + "|find(Static)?([GS]etter|VarHandle)|unreflect(Constructor|[GS]etter|VarHandle)?)\\(");

  private static final Map<String, JdkCalls> KNOWN = new ConcurrentHashMap<>();

  private static Pattern anyOf(String... beginnings) {
    return Pattern.compile(String.join("|", beginnings));
  }

  /** Takes the owner's name with slashes. It need not be of the JDK. */
  static JdkCalls of(String owner, String name, String descriptor) {
    if (name.equals("hashCode") && descriptor.equals("()I")) {
      return owner.equals("java/lang/String") ? PURE : HASH;
    } else if (!CodeOrigin.isInTheJdk(owner)) {
      return PURE;
    }
    return KNOWN.computeIfAbsent(owner + '.' + name + descriptor, JdkCalls::classify);
  }

  private static JdkCalls classify(String call) {
    if (call.startsWith("java/lang/System.identityHashCode(")
        || call.startsWith("java/util/Objects.toIdentityString(")) {
      return IDENTITY_HASH;
    } else if (call.startsWith("java/util/Objects.hashCode(")) {
      return HASH;
    } else if (call.startsWith("java/util/Objects.hash(")
        || call.startsWith("java/util/Arrays.hashCode([L")
        || call.startsWith("java/util/Arrays.deepHashCode(")) {
      return HASH_OF_ELEMENTS;
    } else if (call.startsWith("java/util/stream/StreamSupport.")) {
      return VOLATILE_IF_TRUE;
    } else if (REFLECTIVE_CALLS.matcher(call).lookingAt()) {
      return REFLECTION;
    } else if (ATOMIC_WRITE_CALLS.matcher(call).lookingAt()) {
      return ATOMIC_WRITE;
    } else if (VOLATILE_CALLS.matcher(call).lookingAt()) {
      return VOLATILE;
    }
    return PURE_CALLS.matcher(call).lookingAt() && !UNKNOWN_CALLS.matcher(call).lookingAt()
        ? PURE
        : UNKNOWN;
  }

  /** As a report calls it: {@code System.nanoTime}. */
  static String label(String owner, String name) {
    return owner.substring(Math.max(owner.lastIndexOf('/'), owner.lastIndexOf('.')) + 1)
        + '.'
        + name;
  }
}
