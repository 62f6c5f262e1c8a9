package dev.piecewise.checker.cache;

import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.Utf8Entry;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a class file depends on, from its constant pool. That names every class that its code, its
 * lambdas, its signatures and its permitted subclasses can lead to, whether or not a run goes
 * there.
 *
 * @param names of other classes, with slashes
 * @param lookup some call by which it may reach code that it does not name, or null
 * @param outsideInput some call by which it may read what no hash of code covers, or null
 */
record ClassDependencies(String hash, SortedSet<String> names, String lookup, String outsideInput) {
  static final ClassDependencies ABSENT =
      new ClassDependencies("absent", new TreeSet<>(), null, null);

  private static final Pattern IN_A_DESCRIPTOR = Pattern.compile("(?=L([\\w$/]+)[;<])");

  private static final Pattern OF_THE_JDK = Pattern.compile("(javax?|jdk|com/sun|org/(xml|w3c))/");

  private static final Pattern LOOKUP =
      Pattern.compile(
          String.join(
              "|",
              "java/lang/Class\\.(forName|getResource\\w*)",
              "java/lang/(ClassLoader|Module)\\..*",
              "java/lang/invoke/MethodHandles\\$Lookup\\.findClass",
              "java/io/ObjectInputStream\\..*",
              "java/lang/Stack[\\w$]+\\.getLineNumber",
              "java/util/(ServiceLoader|ResourceBundle)\\..*"));

  private static final Pattern OUTSIDE_INPUT =
      Pattern.compile(
          String.join(
              "|",
              "java/lang/System\\.(getPropert(y|ies)|getenv|in|load\\w*|currentTimeMillis|nanoTime)",
              "java/lang/(Integer\\.getInteger|Long\\.getLong|Boolean\\.getBoolean)",
              "java/lang/(Runtime|ProcessBuilder|ProcessHandle)\\..*",
              "java/time/\\w+\\.(now|system\\w*)",
              "java/io/(File|FileInputStream|FileReader|RandomAccessFile|Console)\\..*",
              "java/nio/(file|channels)/.*",
              "java/util/(zip/ZipFile|jar/JarFile)\\..*",
              "java/(net|sql|util/prefs|lang/management|lang/foreign)/.*",
              // These open files and addresses that they are given by name.
              "javax/(xml|imageio|sound|script|tools|naming|management|net|sql)/.*",
              "(org/(xml|w3c)|java/(awt|rmi)|jdk|com/sun)/.*",
              "java/lang/IO\\.readln",
              "java/util/(Calendar\\.getInstance|(Locale|TimeZone)\\.getDefault)",
              "java/lang/(Strict)?Math\\.random",
              "java/util/UUID\\.randomUUID",
              "java/util/random/RandomGenerator\\.(getDefault|of)",
              "java/(util/concurrent/ThreadLocalRandom|security/SecureRandom)\\..*"));

  /** Only their parameters tell these from calls that are given a seed or a time. */
  private static final Pattern UNSEEDED =
      Pattern.compile(
          "java/util/((Date|GregorianCalendar|Random|SplittableRandom)\\.<init>\\(\\)V"
              + "|Collections\\.shuffle\\(Ljava/util/List;\\)V)");

  static ClassDependencies of(byte[] bytes, CodeHashes hashes) {
    var names = new TreeSet<String>();
    String lookup = null;
    String outsideInput = null;
    for (PoolEntry entry : ClassFile.of().parse(bytes).constantPool()) {
      switch (entry) {
        case ClassEntry type when !type.asInternalName().startsWith("[") ->
            names.add(type.asInternalName());
        case Utf8Entry text when text.stringValue().indexOf(';') >= 0 -> {
          for (Matcher found = IN_A_DESCRIPTOR.matcher(text.stringValue()); found.find(); ) {
            names.add(found.group(1));
          }
        }
        case MemberRefEntry member
            when OF_THE_JDK.matcher(member.owner().asInternalName()).lookingAt() -> {
          String call = member.owner().asInternalName() + "." + member.name();
          lookup = LOOKUP.matcher(call).matches() ? call : lookup;
          if (OUTSIDE_INPUT.matcher(call).matches()
              || UNSEEDED.matcher(call + member.type()).matches()) {
            outsideInput = call;
          }
        }
        default -> {}
      }
    }
    return new ClassDependencies(hashes.of(bytes), names, lookup, outsideInput);
  }
}
