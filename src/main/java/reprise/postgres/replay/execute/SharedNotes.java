package reprise.postgres.replay.execute;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import reprise.model.Done;
import reprise.run.Runs;

/**
 * The notes on a run by which its gateways tell each other things. A step ends only once its note
 * is saved, so all that follows it in the graph finds the note.
 */
public final class SharedNotes {
  private final Runs runs;
  private final String run;
  private final Map<String, CompletableFuture<Done>> noted = new HashMap<>();

  public SharedNotes(Runs runs, String run) {
    this.runs = runs;
    this.run = run;
  }

  CompletableFuture<Boolean> has(String note) {
    return noted.containsKey(note) ? completedFuture(true) : runs.hasNote(run, note);
  }

  public CompletableFuture<Done> add(String note) {
    return noted.compute(
        note,
        (_, saving) ->
            saving == null || saving.isCompletedExceptionally() ? runs.note(run, note) : saving);
  }
}
