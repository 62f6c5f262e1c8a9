# B2270: a plan passes though a neighbour depends on what a model erases

**Found by** reading. It was long a stated limit, and the generated plans of `SoundPlansTest` now show it.

**How it showed.** A till's model erases the amount of each total, and makes up the right one. The real till sends a wrong one. It refines the model, the shopper holds beside the model, and the whole breaks the shopper's assertion.
The plan passed. It only printed a line, which its author had never written, that no neighbour depends on what is erased.

**Cause.** Refinement up to an abstraction shows that the real outputs are among the model's only after both are mapped. The neighbour gets them unmapped.

**Fix.** A plan is refused if any of its checks has a refined model that overrides `abstractionOf`, as a neighbour or as the subject of a further refinement. A model that is only refined, and never used, is fine.
A plan that needs such a model says why with `assumingErasureHarmless`, as it must for a driver or for `atAnySize`. So a plan with no stated assumption means that the whole is right.

**Why the checker cannot discharge that assumption.** The neighbour's check has neither the real piece nor its values. `abstractionOf` is any Java method, so the values that it maps alike cannot be listed, and for a random name they are without number.
Two real pieces that differ only in such a value give the same verdicts in all checks of the plan, while one whole holds and the other fails.

| Option | Judgement |
|---|---|
| Give the neighbour the abstracted outputs | The whole does not, so it proves nothing more |
| Vary the erased fields at random | It cannot be exhaustive, so a pass is still no proof. And the store's fetcher rightly drops an answer whose number is not its question's |
| Let the model send any value that the refinement saw | Sound if that check is exhausted, which the store's larger ones are not. Positions would come in any order, so correct code fails. It also ties each remembered verdict to another check's run |
| Refuse a neighbour that reads an erased field | The store's coordinator reads positions in order to pass them on. Telling that from a dependence takes taint tracking through all users' code |
| Refuse only if the refinement really erased something | Plans are verified before any search, and a remembered pass runs none |

These were judged by reading, and not built.

**Cost.** A sound plan with such a model needs one more line, even if the model erases only inputs. The store's plan has three, for the models of the log, the table and the shard. They are taken on trust, and name the checks that run the real pieces together.

**Tests.** `ModelTrapsTest.aModelThatErasesStandsInOnlyIfThePlanSaysWhy`. Without the fix, 62 of the 1,000 twisted plans of `SoundPlansTest` pass while their whole fails.
