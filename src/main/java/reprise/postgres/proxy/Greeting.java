package reprise.postgres.proxy;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import reprise.pgwire.Frontend;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.SessionState;
import reprise.postgres.server.Pipe;

/** A session's first record in a capture, which tells how the session stands. */
final class Greeting {
  private Greeting() {}

  /** A session that has been {@code used} since its login is asked first. */
  static void record(Tap tap, SessionMemory memory, SessionState login, boolean used) {
    Recording recording = tap.recording;
    Exchange hello = tap.diary.newExchange(Exchange.Type.HELLO);
    Consumer<SessionState> record =
        state -> {
          hello.arguments = List.of(SessionState.CODEC.encode(state));
          recording.append(hello);
        };
    if (!used) {
      record.accept(login);
      return;
    }
    var names = new ArrayList<>(List.of("session_authorization", "role"));
    names.addAll(memory.customSettings);
    names.addAll(recording.hints.settings());
    tap.probes.state(
        names,
        _ ->
            recording.gap("the settings of a session that was open at the start could not be read"),
        held ->
            record.accept(
                new SessionState(
                    login.user(),
                    login.startup(),
                    held.settings(),
                    held.prepared(),
                    held.hidden())));
    tap.pipe.send(Frontend.Signal.SYNC, Pipe.UNHEARD);
  }
}
