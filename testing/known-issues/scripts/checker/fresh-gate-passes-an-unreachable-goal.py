"""No run can reach a check's goal. The gate must not pass, even in a folder where no check has run before."""
from small_suite import check, end

verdict = check(
    'public void start(Context context) { if (context.choose(3) == 3) context.mark("a refund"); }',
    'of("a"), of("b"), of("long").reachesMark("a refund").search(Search.deep(Bounds.standard(), 1L << 30, 5))',
    ["--time", "12s"])
end(1 if verdict == "pass" else 0, "with a goal that no run can reach, the gate's verdict is " + verdict)
