package reprise.postgres.gateway.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.Failure;
import reprise.pgwire.Fields;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.postgres.connection.Pipe;
import reprise.postgres.gateway.probe.CheckInterval;
import reprise.postgres.gateway.statement.KeywordPattern;
import reprise.postgres.gateway.statement.ParsedStatement;
import reprise.postgres.gateway.statement.StatementPool;
import reprise.postgres.gateway.wire.ReportedSettings;
import reprise.postgres.sql.text.SettingSearch;
import reprise.postgres.sql.text.Sql;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.ZoneChanges;
import reprise.sqltext.Lexer;

/**
 * What a capture that starts later will need to know of a session, and cannot ask the server: its
 * parsed statements, and the names of its custom settings.
 */
public final class SessionMemory {
  private static final int MAX_SETTINGS = 256;
  private static final int MAX_DEALLOCATE_CHARS = 16 << 10;

  private static final KeywordPattern MAY_SET = new KeywordPattern("", "set", "[\\s_]");

  private static final Pattern SETS_UP = Pattern.compile("(?i)\\s*(set|show|begin|start)\\b");

  private final KeptStatements confirmed;
  private final ReportedSettings reported;

  /** Parsed statements whose answer is still due. Later requests may already use them. */
  private final Map<String, ParsedStatement> unconfirmed = new HashMap<>();

  /** Even one that was set for a transaction stays defined, as an empty string. */
  final Set<String> customSettings = new TreeSet<>();

  /** Whether its own SQL may have set others too. */
  boolean computesSettings;

  /** Whether it has sent any SQL. */
  boolean hasSentSql;

  /** Whether that may have set its role. */
  boolean setsRole;

  /** Whether that may have chosen an order of day and month. */
  boolean ordersDates;

  final ZoneChanges zones = new ZoneChanges(false, false);
  public final CheckInterval checkInterval = new CheckInterval();

  /** Taken for the text of any Execute, since drivers parse each DEALLOCATE afresh. */
  private String lastParsed = "";

  private boolean setsByParameter;

  /** Whether the unnamed statement and portal are a split query's. A Query would leave neither. */
  boolean leftovers;

  /** Whether it has had a {@code statement_timeout}, or has named one. */
  boolean usesTimeout;

  public SessionMemory(StatementPool pool, ReportedSettings reported) {
    this.reported = reported;
    confirmed = new KeptStatements(pool);
  }

  /** Call it at each ReadyForQuery. */
  public void trim() {
    confirmed.trim();
  }

  /** The session has ended. */
  public void close() {
    confirmed.removeNamed();
    forgetUnnamed();
  }

  /** Whether it is a Bind of a statement for which there may have been no room. */
  public boolean hasForgotten(Frame frame) {
    return confirmed.isIncomplete() && frame.type() == 'B' && textRunBy(frame) == null;
  }

  /** Takes the first part of a message that passes unread. */
  private Pipe.Listener unread(Frame first, Pipe.Listener next) {
    hasSentSql = true;
    computesSettings |= first.type() == 'Q' || first.type() == 'P' || setsByParameter;
    if (first.type() != 'P') {
      return next;
    }
    String name = Fields.name(first.body());
    return reply -> {
      if (reply.type() == '1') {
        confirmed.forget(name);
      }
      next.reply(reply);
    };
  }

  /** Looks at a client's message that no session recorder records, and wraps its listener. */
  public Pipe.Listener listener(Frame frame, Pipe.Listener next) {
    try {
      if (frame.missingBytes() > 0) {
        return unread(frame, next);
      }
      return switch (frame.type()) {
        case 'P' -> {
          Parsing parsing = parsing(frame);
          String text = parsing.prepared.sql.text();
          lastParsed = text.length() > MAX_DEALLOCATE_CHARS ? "" : text;
          yield parsing.then(next);
        }
        case 'B' -> {
          if (setsByParameter) {
            noteSettings((Frontend.Bind) Frontend.parse(frame));
          }
          yield next;
        }
        case 'D' -> describing((Frontend.Describe) Frontend.parse(frame), next);
        case 'C' -> closing((Frontend.Close) Frontend.parse(frame), next);
        case 'E' -> running(lastParsed, next);
        case 'Q' -> {
          String text = Fields.string(frame.body());
          noteSettings(text);
          yield running(text, next);
        }
        default -> next;
      };
    } catch (Failure malformed) {
      // The server answers it with an error, and goes on.
      return next;
    }
  }

  private Pipe.Listener describing(Frontend.Describe describe, Pipe.Listener next) {
    ParsedStatement named =
        describe.portal() || describe.name().isEmpty() ? null : statement(describe.name());
    return named == null
        ? next
        : new Pipe.Listener() {
          @Override
          public void reply(Frame frame) {
            named.describeToClient(frame);
            next.reply(frame);
          }

          @Override
          public void skipped() {
            next.skipped();
          }
        };
  }

  /** Wraps the listener of a request that runs this text, to hear of what it deallocates. */
  private Pipe.Listener running(String text, Pipe.Listener next) {
    return new Pipe.Listener() {
      private int statement;
      private @Nullable List<String> all;

      @Override
      public void reply(Frame frame) {
        if (frame.type() == 'C') {
          String tag = frame.body().int8() == 'D' ? Fields.string(frame.body()) : "";
          if (tag.startsWith("DEALLOCATE") || tag.equals("DISCARD ALL")) {
            all = all == null ? Lexer.statements(text) : all;
            tagged(tag, Tokens.of(statement < all.size() ? all.get(statement) : ""));
          }
          statement++;
        }
        next.reply(frame);
      }
    };
  }

  /** Forgets the statements that a command has dropped, or whose name it has taken over. */
  void tagged(String tag, Tokens sql) {
    switch (tag) {
      case "DEALLOCATE ALL", "DISCARD ALL" -> confirmed.removeNamed();
      case "DEALLOCATE" -> confirmed.removeAsSqlNames(sql.name(sql.find(0, Set.of(";")) - 1));
      case "PREPARE" -> confirmed.removeAsSqlNames(sql.name(1));
      default -> {}
    }
  }

  /** Call it ahead of each of the client's messages. {@code listener} gets the replies. */
  public void closeLeftovers(Frame next, Pipe pipe, Supplier<Pipe.Listener> listener) {
    if (leftovers && "PBDEC".indexOf(next.type()) >= 0) {
      leftovers = false;
      pipe.send(new Frontend.Close(false, ""), listener.get());
      pipe.send(new Frontend.Close(true, ""), listener.get());
    }
  }

  /** Lets go of a split query's last part, which may be large. */
  void forgetUnnamed() {
    confirmed.remove("");
  }

  /**
   * Takes the types that the server has for its statements' parameters, by their names in hex. It
   * may have cut a long one within a character.
   */
  void noteTypes(Map<String, List<Integer>> types) {
    confirmed.forEach(
        (name, it) -> {
          byte[] bytes = Fields.bytesOf(name);
          String cut = HexFormat.of().formatHex(bytes, 0, Math.min(bytes.length, Tokens.MAX_NAME));
          it.listedParameters = List.copyOf(types.getOrDefault(cut, List.of()));
        });
  }

  public List<ParsedStatement> namedStatements() {
    return confirmed.named();
  }

  public @Nullable ParsedStatement statement(String name) {
    ParsedStatement pending = unconfirmed.get(name);
    return pending != null ? pending : confirmed.get(name);
  }

  /** The text of a Query or of a Bind's statement, if that can be told. */
  @Nullable String textRunBy(Frame frame) {
    try {
      ByteReader in = frame.body();
      String first = Fields.string(in);
      ParsedStatement bound = frame.type() == 'B' ? statement(Fields.name(in)) : null;
      return frame.type() == 'Q' ? first : bound == null ? null : bound.sql.text();
    } catch (Failure malformed) {
      return null;
    }
  }

  /** The text of a Query or a Parse, or nothing. */
  public static String textOf(Frame frame) {
    if (frame.type() != 'Q' && frame.type() != 'P') {
      return "";
    }
    try {
      ByteReader in = frame.body();
      String first = Fields.string(in);
      return frame.type() == 'Q' ? first : Fields.string(in);
    } catch (Failure malformed) {
      return "";
    }
  }

  /** Reads a Parse message, and notes its statement. */
  Parsing parsing(Frame parse) {
    ByteReader in = parse.body();
    String name = Fields.name(in);
    Sql sql = Sql.read(in);
    var types = new ArrayList<Integer>();
    for (int left = in.int16() & 0xFFFF; left > 0; left--) {
      types.add(in.int32());
    }
    return parsing(name, new ParsedStatement(sql, List.copyOf(types), !name.isEmpty()));
  }

  Parsing parsing(String name, ParsedStatement prepared) {
    String text = prepared.sql.text();
    noteSettings(text);
    prepared.settingNames = SettingSearch.namingParameters(text);
    setsByParameter |= !prepared.settingNames.isEmpty();
    unconfirmed.put(name, prepared);
    return new Parsing(name, prepared);
  }

  /** Wraps the listener of a Close message. */
  Pipe.Listener closing(Frontend.Close close, Pipe.Listener next) {
    if (close.portal()) {
      return next;
    }
    return frame -> {
      if (frame.type() == '3') {
        confirmed.remove(close.name());
      }
      next.reply(frame);
    };
  }

  void noteSettings(String text) {
    hasSentSql = true;
    setsRole |= OwnSettings.maySetRole(text);
    ordersDates |= OwnSettings.mayOrderDates(text);
    checkInterval.note(text);
    if (!zones.changed() && ZoneChanges.mayBeIn(text)) {
      zones.set(text, text.contains("$"));
    } else if (!zones.hasCode() && !SETS_UP.matcher(text).lookingAt()) {
      zones.noteCode();
    }
    usesTimeout |= text.contains("ent_timeout") || text.contains("ENT_TIMEOUT");
    computesSettings |= SettingSearch.computesName(text);
    if (text.indexOf('.') >= 0 && MAY_SET.isIn(text)) {
      SettingSearch.addCustomNames(text, customSettings, MAX_SETTINGS);
      computesSettings |= customSettings.size() == MAX_SETTINGS;
    }
  }

  void noteSettings(Frontend.Bind bind) {
    ParsedStatement prepared = setsByParameter ? statement(bind.statement()) : null;
    for (int number : prepared == null ? List.<Integer>of() : prepared.settingNames) {
      List<byte @Nullable []> values = bind.arguments();
      byte[] name = number >= 1 && number <= values.size() ? values.get(number - 1) : null;
      if (name != null) {
        noteSettings("SET " + new String(name, UTF_8) + " = $1");
      }
    }
  }

  /** A Parse message on its way. */
  final class Parsing {
    final String name;
    final ParsedStatement prepared;

    private Parsing(String name, ParsedStatement prepared) {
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
            prepared.timeReading = reported.timeReading();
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
