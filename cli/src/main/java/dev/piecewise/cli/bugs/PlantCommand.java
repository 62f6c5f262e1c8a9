package dev.piecewise.cli.bugs;

import dev.piecewise.checker.plant.Overlay;
import dev.piecewise.checker.plant.Patch;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;

/** Runs another verb on patched classes. */
@Command(
    name = "plant",
    description = {
      "Runs a verb with a bug planted, as in: plant BUG check --time 60s.",
      "The sources and the build stay as they are. Nodes that the verb starts have the bug too."
    },
    modelTransformer = PlantCommand.FlagsBelongToTheVerb.class)
public final class PlantCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "BUG", description = "A name from bugs/, or a patch file.")
  private String bug;

  @Parameters(index = "1..*", arity = "1..*", paramLabel = "VERB", description = "With its flags.")
  private List<String> verb;

  static final class FlagsBelongToTheVerb implements IModelTransformer {
    @Override
    public CommandSpec transform(CommandSpec plant) {
      plant.parser().stopAtPositional(true);
      return plant;
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Patch patch = Bugs.named(bug);
    Overlay overlay = Bugs.plant(patch, Bugs.newFolder(patch));
    Process child = Bugs.verb(overlay, verb).inheritIO().start();
    Runtime.getRuntime().addShutdownHook(new Thread(child::destroy));
    return child.waitFor();
  }
}
