package reprise.capture;

import java.time.Instant;
import java.util.List;
import reprise.model.Codec;

/**
 * How far a stream has come: what is confirmed on two recorders, and the gaps so far.
 *
 * @param commits the requests whose order keys are commits' own
 * @param until whatever was appended before this time is confirmed, or in a gap
 */
record Note(
    long requests,
    long commits,
    long sessions,
    long bytes,
    long rowBytes,
    Instant until,
    List<Gap> gaps) {
  static final Codec<Note> CODEC = CaptureLayout.versioned(Codec.json(Note.class));
}
