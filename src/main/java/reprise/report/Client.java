package reprise.report;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.capture.Manifest;
import reprise.model.Request;

/** Whose a session was, as far as the capture says. */
public record Client(@Nullable String user, @Nullable String application) {
  public static final Client UNKNOWN = new Client(null, null);

  /** A back end's way to tell. */
  public interface Reader {
    /** Gives one for each step with which a session connected. */
    CompletableFuture<List<Client>> read(Manifest capture, List<Request> connects);
  }
}
