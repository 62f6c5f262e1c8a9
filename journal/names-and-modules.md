# The field's names, and what ships

**Problem.** A reader who knew Raft and two-phase commit guessed 21 of 30 classes from their names, 95 names were used twice, and half of the code on a node's class path was for testing.

## The rename

497 classes were renamed by javac's symbols, with the patches, schedules and traces. [renames.tsv](renames.tsv) is the key to the old names, which the journal's earlier entries keep.
It took 83 s. The stored schema did not change, and all 117 patches and 36 traces still held.

A blind test afterwards: a model that had seen no code was given 20 classes, drawn at random with their packages. The scoring is model-labelled.

| Guess | Classes |
|---|---|
| Right | 16 |
| Right in part | `LargeValueLoader` paces work as well as loading. `ResponsiveNodes` spares probes, and routes nothing. `Reconciler` works only after a forced recovery |
| Wrong | `StepText` parses a step's text, and does not print it |

The aim was 18. Methods, record components and many comments still have the old words (`reign`, `chart`, `patrol`, `fellow`), and change as each file is worked on.

## A node's class path

| Option | Verdict |
|---|---|
| A module of models and checks for each component | Six more modules, and the checks use package-private classes |
| A second jar from each component, by classifier | Seven more executions in the build, and every user of a model must name the classifier |
| **One filtered jar, made by `store/admin`, with the checker optional in each component** | Chosen. `NodeClassPathTest` lists its jars, and has `jdeps` show that nothing in it names a class that was left out |

The launcher names that path in `PIECEWISE_NODE_CLASSPATH`. Without the launcher a node inherits its starter's class path, since `mvn test` does not make the jar, and a stale one would be tested in silence.
`plant` puts its classes before both. Copying planted classes into `cli/target/classes` no longer reaches a node.
