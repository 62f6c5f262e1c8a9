"""A message changes and the bug stays. The old trace no longer reaches the bug, so its replay must not pass.

`replay` exits with 0 for just those traces that `staysFixed` passes.
"""
from probe import *


def violated_by(message):
    suite("public List<Check> checks() { return List.of(check(\"it\", Fails::new, %s)); }" % message)
    return check("probe", "--all")[1].get("it", {}).get("trace") or cannot_tell("the bug was not found")


old = shutil.copy(violated_by("1"), FOLDER + "/old.trace")
violated_by("\"one\"")
ran = piecewise("replay", old)
print(ran.out.strip())
if ran.code not in (0, 1, 3):
    cannot_tell("the replay did not run")
conclude(["the replay passes while the bug is there"] * (ran.code == 0), 1)
