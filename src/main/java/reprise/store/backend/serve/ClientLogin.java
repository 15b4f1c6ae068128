package reprise.store.backend.serve;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reprise.gateway.FrontDoor;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Failure;
import reprise.pgtypes.SqlError;
import reprise.pgwire.Backend;
import reprise.pgwire.Backend.Authentication;
import reprise.pgwire.Fields;
import reprise.pgwire.Frame;
import reprise.pgwire.Startup;
import reprise.pgwire.Wire;
import reprise.runtime.Env;
import reprise.store.sql.SessionSettings;

/** A client from its start-up packet until it has proven the password. */
final class ClientLogin implements Wire.Handler {
  private static final String NAME = "reprise";
  private static final String PROTOCOL_OPTION = "_pq_.";
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Pattern OPTION =
      Pattern.compile("\\G\\s*(?:-c\\s*|--)([^\\s=]+)=((?:[^\\s\\\\]++|\\\\.)*+)");

  private final FrontDoor.Client client;
  private final Wire wire;
  private final Scram scram;
  private final Consumer<SessionSettings> accepted;
  private final Env.Timer deadline;
  private Scram.@Nullable Exchange exchange;

  /** {@code accepted} takes the wire over, with the settings that the client asked for. */
  ClientLogin(Env env, FrontDoor.Client client, Scram scram, Consumer<SessionSettings> accepted) {
    this.client = client;
    this.wire = client.wire();
    this.scram = scram;
    this.accepted = accepted;
    deadline = env.schedule(PATIENCE, wire::close);
  }

  void start() {
    wire.handTo(this);
    List<String> unknown =
        client.parameters().keySet().stream()
            .filter(name -> name.startsWith(PROTOCOL_OPTION))
            .toList();
    if (client.hello().version() != Startup.VERSION_3 || !unknown.isEmpty()) {
      var body = new ByteWriter().int32(Startup.VERSION_3).int32(unknown.size());
      unknown.forEach(name -> Fields.string(body, name));
      wire.send(new Backend.Other('v', body.toArray()));
    }
    authenticate(Authentication.SASL, Scram.MECHANISM + "\0\0");
  }

  @Override
  public void message(Frame frame) {
    if (frame.type() != 'p') {
      throw Failure.badInput("expected a SASL message");
    }
    ByteReader in = frame.body();
    if (exchange == null) {
      if (!Fields.string(in).equals(Scram.MECHANISM)) {
        throw Failure.badInput("the only SASL mechanism is " + Scram.MECHANISM);
      }
      exchange = scram.begin(new String(in.raw(in.int32()), UTF_8));
      authenticate(Authentication.SASL_CONTINUE, exchange.serverFirst);
      return;
    }
    try {
      finish(exchange.finish(new String(in.raw(in.remaining()), UTF_8)));
    } catch (SqlError refusal) {
      wire.send(Backend.Report.fatal(refusal.sqlState, refusal.message()));
      wire.close();
    }
  }

  @Override
  public void violated(String why) {
    wire.send(Backend.Report.fatal(SqlError.PROTOCOL_VIOLATION, why));
  }

  @Override
  public void closed() {
    deadline.cancel();
    client.ended().run();
  }

  private void finish(@Nullable String serverFinal) {
    String user = client.parameters().getOrDefault("user", "");
    if (serverFinal == null || !user.equals(NAME)) {
      throw new SqlError("28P01", "password authentication failed for user \"" + user + "\"");
    }
    authenticate(Authentication.SASL_FINAL, serverFinal);
    authenticate(Authentication.OK, "");
    String database = client.parameters().getOrDefault("database", NAME);
    if (!database.equals(NAME)) {
      throw new SqlError(
          "3D000", "database \"" + database + "\" does not exist: the store's is \"" + NAME + "\"");
    }
    SessionSettings settings = settings();
    deadline.cancel();
    accepted.accept(settings);
  }

  private SessionSettings settings() {
    SessionSettings settings = SessionSettings.DEFAULTS;
    for (Map.Entry<String, String> parameter : client.parameters().entrySet()) {
      String name = parameter.getKey();
      if (name.equals("options")) {
        settings = withOptions(settings, parameter.getValue());
      } else if (!name.equals("user")
          && !name.equals("database")
          && !name.startsWith(PROTOCOL_OPTION)) {
        settings = settings.with(name, parameter.getValue());
      }
    }
    return settings.asFirst();
  }

  private static SessionSettings withOptions(SessionSettings before, String options) {
    SessionSettings settings = before;
    int end = 0;
    for (Matcher option = OPTION.matcher(options); option.find(); end = option.end()) {
      settings =
          settings.with(
              option.group(1).replace('-', '_'), option.group(2).replaceAll("\\\\(.)", "$1"));
    }
    if (!options.substring(end).isBlank()) {
      throw SqlError.unsupported("the option \"" + options.substring(end).strip() + "\"");
    }
    return settings;
  }

  private void authenticate(int code, String data) {
    wire.send(new Authentication(code, data.getBytes(UTF_8)));
  }
}
