package reprise.capture;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is known of one capture.
 *
 * @param folder its vault folder, never shared with another capture of the same name
 * @param closing null while it is recording
 * @param bytes the size of one copy of its requests, result rows included
 * @param rowBytes the part of that which is result rows
 */
public record Manifest(
    String name,
    String folder,
    State state,
    CaptureSource.Opening opening,
    CaptureSource.@Nullable Closing closing,
    long requests,
    long sessions,
    long bytes,
    long rowBytes,
    List<Gap> gaps) {

  /** Only a complete capture can be planned or replayed. */
  public enum State {
    RECORDING,
    COMPLETE,
    GAP
  }

  /** One that records, as if it had stopped after so many requests. It has no last digests. */
  public Manifest upTo(long lastRequest, List<Uncertainty> taints) {
    var soFar =
        new CaptureSource.Closing(
            List.of(), 0, opening.digests(), List.of(), List.of(), null, taints);
    return new Manifest(
        name, folder, State.RECORDING, opening, soFar, lastRequest, 0, 0, 0, List.of());
  }

  public Manifest plusGaps(List<Gap> more) {
    return new Manifest(
        name,
        folder,
        state,
        opening,
        closing,
        requests,
        sessions,
        bytes,
        rowBytes,
        Stream.concat(gaps.stream(), more.stream()).toList());
  }

  Manifest plusCounts(Note note) {
    return new Manifest(
        name,
        folder,
        state,
        opening,
        closing,
        requests + note.requests(),
        sessions + note.sessions(),
        bytes + note.bytes(),
        rowBytes + note.rowBytes(),
        gaps);
  }
}
