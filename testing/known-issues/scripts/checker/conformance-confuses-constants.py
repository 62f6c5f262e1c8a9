"""Conformance with a model that keeps a constant of a plain class. The model lets a till skip a number only if its tariff is not the usual one.

`copied` (B2273): the constant holds an array, so a till that skips must not pass. That is fixed.
`merged` (B2273): the model chooses between two constants that look alike. A till that may skip must pass. That is fixed.
`replayed` (B2274): the till fails as it should, but the excerpt has a copy of the constant, and replays as a pass.
`control` after any of those makes the constants an enum.
"""
import sys
import live_till
from live_till import end

case = sys.argv[1]
tariffs = "enum Tariff { USUAL, SPECIAL }" if "control" in sys.argv else """static final class Tariff {
    static final Tariff USUAL = new Tariff(), SPECIAL = new Tariff(); %s }""" % ("final int[] fees = {1};" if case == "copied" else "")
choice = "if (total == 0) tariff = step.choose(List.of(Tariff.USUAL, Tariff.SPECIAL));" if case == "merged" else ""
live_till.SOURCE = live_till.SOURCE.replace("waiting--;", "waiting--; %s total += tariff.equals(Tariff.USUAL) ? 0 : step.choose(2);" % choice)
till = live_till.Till(tariffs + " Tariff tariff = Tariff.USUAL;")
till.life(20, wrong=5)
verdict, _ = till.conform()
if case == "copied" and verdict == "INCONCLUSIVE": end(0, "the model is refused")
if verdict not in ("PASS", "FAIL"): end(2, "conformance gave no verdict")
if case != "replayed": end(int(verdict != ("PASS" if case == "merged" else "FAIL")), "the verdict is " + verdict)
if verdict != "FAIL": end(2, "conformance did not find the mistake")
done = till.verb("replay", "excerpts/till.excerpt")
print("$ piecewise replay\n" + done.stdout[-300:] + done.stderr[:500])
end(int(done.returncode != 1), "the replay exits with %d" % done.returncode)
