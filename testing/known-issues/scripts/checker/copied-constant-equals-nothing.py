"""B2272. A machine keeps a static record that holds an array. Its only run breaks an assertion, but the record's copy does not equal the record.

`lambda` has a lambda that captures an array, and `class` a class whose `equals` tests identity. `control` has a record with a list, and must not pass.
"""
import sys
from small_suite import check, end

CONSTANTS = {
    "record": "record Tariff(int[] fees) {} static final Object USUAL = new Tariff(new int[] {1});",
    "lambda": "static java.util.function.IntSupplier of(int[] fees) { return () -> fees[0]; } static final Object USUAL = of(new int[] {1});",
    "class": """static class Tariff { int fee; public boolean equals(Object other) { return this == other; } public int hashCode() { return 1; } }
                static final Object USUAL = new Tariff();""",
    "control": "record Tariff(List<Integer> fees) {} static final Object USUAL = new Tariff(List.of(1));",
}
verdict = check(CONSTANTS[sys.argv[1] if sys.argv[1:] else "record"] + """
    Object tariff;
    public void start(Context context) { tariff = USUAL; context.soon("bill"); }
    public void remind(Object bill, Context context) { Require.that(!tariff.equals(USUAL), "it has a special tariff"); }""")
end(int(verdict == "pass"), "the verdict on wrong code is " + verdict)
