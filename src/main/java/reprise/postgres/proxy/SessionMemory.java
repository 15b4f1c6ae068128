package reprise.postgres.proxy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.pgwire.Backend;
import reprise.pgwire.Fields;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.postgres.server.Pipe;
import reprise.postgres.text.Sql;

/**
 * What a capture that starts later will need to know of a session, and cannot ask the server: its
 * parsed statements, and the names of its custom settings.
 */
final class SessionMemory {
  private static final int MAX_SETTINGS = 256;
  private static final Pattern CUSTOM_SETTING =
      Pattern.compile("(?i)set(?:\\s+session)?(?:\\s+\"?|_config\\s*\\(\\s*')(\\w+\\.[\\w.]+)");

  private final Map<String, Prepared> confirmed = new HashMap<>();

  /** Parsed statements whose answer is still due. Later requests may already use them. */
  private final Map<String, Prepared> unconfirmed = new HashMap<>();

  final Set<String> customSettings = new TreeSet<>();

  /** The session's {@code standard_conforming_strings}. */
  boolean plainStrings = true;

  /** Looks at a message from the server. */
  void observe(Frame frame) {
    if (frame.type() == 'S'
        && Backend.parse(frame) instanceof Backend.ParameterStatus status
        && status.name().equals("standard_conforming_strings")) {
      plainStrings = status.value().equals("on");
    }
  }

  @Nullable Prepared statement(String name) {
    Prepared pending = unconfirmed.get(name);
    return pending != null ? pending : confirmed.get(name);
  }

  /** Reads a Parse message, and notes its statement. */
  Parsing parsing(Frame parse) {
    ByteReader in = parse.body();
    String name = Fields.string(in);
    Sql sql = Sql.read(in);
    var types = new ArrayList<Integer>();
    for (int left = in.int16() & 0xFFFF; left > 0; left--) {
      types.add(in.int32());
    }
    noteSettings(sql.text());
    var prepared = new Prepared(sql, List.copyOf(types), !name.isEmpty());
    unconfirmed.put(name, prepared);
    return new Parsing(name, prepared);
  }

  /** Wraps the listener of a Close message. */
  Pipe.Listener closing(Frontend.Close close, Pipe.Listener next) {
    return frame -> {
      if (frame.type() == '3' && !close.portal()) {
        confirmed.remove(close.name());
      }
      next.reply(frame);
    };
  }

  void noteSettings(String text) {
    if (text.indexOf('.') >= 0) {
      Matcher names = CUSTOM_SETTING.matcher(text);
      while (names.find() && customSettings.size() < MAX_SETTINGS) {
        customSettings.add(names.group(1).toLowerCase(Locale.ROOT));
      }
    }
  }

  /** A Parse message on its way. */
  final class Parsing {
    private final String name;
    final Prepared prepared;

    private Parsing(String name, Prepared prepared) {
      this.name = name;
      this.prepared = prepared;
    }

    /** Wraps the message's listener. */
    Pipe.Listener then(Pipe.Listener next) {
      return new Pipe.Listener() {
        @Override
        public void reply(Frame frame) {
          unconfirmed.remove(name, prepared);
          if (frame.type() == '1') {
            confirmed.put(name, prepared);
          }
          next.reply(frame);
        }

        @Override
        public void skipped() {
          unconfirmed.remove(name, prepared);
        }
      };
    }
  }
}
