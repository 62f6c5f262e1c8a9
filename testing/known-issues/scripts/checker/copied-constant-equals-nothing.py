"""B2272. A machine keeps a static object that holds an array. Its only run breaks an assertion, but the object's copy is not the object.

`same` has a class with an `equals` of its own, which the machine compares with `==`. That is still open.
`record` has a record, `lambda` a lambda, and `class` a class whose `equals` tests identity. These are refused.
`control` has a record with a list, and must not pass.
"""
import sys
from small_suite import check, end

CONSTANTS = {
    "record": "record Tariff(int[] fees) {} static final Object USUAL = new Tariff(new int[] {1});",
    "lambda": "static java.util.function.IntSupplier of(int[] fees) { return () -> fees[0]; } static final Object USUAL = of(new int[] {1});",
    "class": """static class Tariff { int fee; public boolean equals(Object other) { return this == other; } public int hashCode() { return 1; } }
                static final Object USUAL = new Tariff();""",
    "same": """static class Tariff { final int[] fees = {1}; public int hashCode() { return 1; }
                 public boolean equals(Object other) { return other instanceof Tariff that && fees[0] == that.fees[0]; } }
               static final Object USUAL = new Tariff();""",
    "control": "record Tariff(List<Integer> fees) {} static final Object USUAL = new Tariff(List.of(1));",
}
case = sys.argv[1]
verdict = check(CONSTANTS[case] + """
    Object tariff;
    public void start(Context context) { tariff = USUAL; context.soon("bill"); }
    public void remind(Object bill, Context context) { Require.that(%s, "it has a special tariff"); }"""
    % ("tariff != USUAL" if case == "same" else "!tariff.equals(USUAL)"))
end(int(verdict == "pass"), "the verdict on wrong code is " + verdict)
