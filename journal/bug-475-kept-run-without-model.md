# B475: A kept run vouched for a goal though it broke the model or a step rule

**Found by** an independent test, as a lead.

**How it showed.** After an edit, the only way to a rare goal sent a message that the model or a step rule forbids. The gate followed the kept run through that step, counted the goal as reached, and passed.

**Cause.** Kept runs were followed in a world without the model and the rules, to save time.

**Fix.** They are followed as any random run is, with the rules and one explanation by the model. A run that the model cannot be shown to explain counts for nothing, and its goal is sought anew.

**Cost.** Following a kept run of a refinement check takes longer. That was not measured by itself.

**Tests.** In `GoalTracesTest`, `aKeptRunIsHeldToTheModel` and `aKeptRunIsHeldToTheStepRules`.
