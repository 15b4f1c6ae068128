package reprise.pgwire;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.StringPreparation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import reprise.model.ByteWriter;
import reprise.runtime.Address;
import reprise.runtime.Env;
import reprise.runtime.Link;
import reprise.runtime.Network;

/**
 * A PostgreSQL client on an {@link Env}, so that simulated gateways can be driven over the wire.
 */
public final class WireClient implements Wire.Handler {
  private static final String CLIENT_FIRST = "n=,r=nonce";

  /** Salting is slow by design, and thousands of clients log in to one gateway. */
  private static final Map<String, byte[]> SALTED = new ConcurrentHashMap<>();

  public final Wire wire;

  private final String password;
  private final ArrayDeque<CompletableFuture<Reply>> waiting = new ArrayDeque<>();
  private final CompletableFuture<List<Backend>> rest = new CompletableFuture<>();
  private List<Backend> received = new ArrayList<>();
  private Backend.KeyData key;
  private Reply greeting;
  private boolean closed;

  /** What came up to a ReadyForQuery, the start of a COPY FROM or the end of the connection. */
  public record Reply(List<Backend> messages) {
    /** Each row's values as text, joined by a bar. */
    public List<String> rows() {
      return all(Backend.DataRow.class).stream()
          .map(
              row ->
                  row.values().stream()
                      .map(value -> value == null ? "NULL" : new String(value, UTF_8))
                      .collect(Collectors.joining("|")))
          .toList();
    }

    /** The SQLSTATE of the error, or empty. */
    public String sqlState() {
      return error().map(Backend.Report::sqlState).orElse("");
    }

    public Optional<Backend.Report> error() {
      return all(Backend.Report.class).stream().filter(Backend.Report::error).findFirst();
    }

    public List<String> tags() {
      return all(Backend.CommandComplete.class).stream().map(Backend.CommandComplete::tag).toList();
    }

    /** The messages' type letters. */
    public String types() {
      return messages.stream()
          .map(message -> String.valueOf(message.type()))
          .collect(Collectors.joining());
    }

    /** The transaction status, or a blank if the reply ended otherwise. */
    public char status() {
      return !messages.isEmpty() && messages.getLast() instanceof Backend.Ready ready
          ? ready.status()
          : ' ';
    }

    public <T> List<T> all(Class<T> type) {
      return messages.stream().filter(type::isInstance).map(type::cast).toList();
    }
  }

  private WireClient(Link link, String password) {
    this.password = password;
    wire = new Wire(link, this);
    wire.start();
  }

  /** Completes once the login has ended either way: see {@link #greeting}. */
  public static CompletableFuture<WireClient> connect(Env env, Address address, String password) {
    return connect(env, address, password, Map.of("user", "reprise"));
  }

  public static CompletableFuture<WireClient> connect(
      Env env, Address address, String password, Map<String, String> parameters) {
    return open(env, address, password)
        .thenCompose(
            client ->
                client
                    .send(new Startup.Hello(Startup.VERSION_3, parameters))
                    .thenApply(
                        reply -> {
                          client.greeting = reply;
                          return client;
                        }));
  }

  /** Completes once the server has dealt with the request. */
  public static CompletableFuture<Reply> cancel(Env env, Address address, Startup.Cancel request) {
    return open(env, address, "").thenCompose(client -> client.send(request));
  }

  /** A connection on which nothing has been sent. */
  public static CompletableFuture<WireClient> open(Env env, Address address, String password) {
    return env.network()
        .connect(address, Network.Trust.FOREIGN)
        .thenApply(link -> new WireClient(link, password));
  }

  /**
   * The messages that run a statement with text arguments in the extended protocol, less the Sync.
   */
  public static List<Frontend> extended(String sql, Object... arguments) {
    return List.of(
        new Frontend.Parse("", sql, List.of()),
        bind("", "", arguments),
        new Frontend.Execute("", 0));
  }

  public static Frontend.Bind bind(String portal, String statement, Object... arguments) {
    List<byte[]> values =
        Arrays.stream(arguments)
            .map(value -> value == null ? null : value.toString().getBytes(UTF_8))
            .toList();
    return new Frontend.Bind(portal, statement, List.of(), values, List.of());
  }

  public Reply greeting() {
    return greeting;
  }

  /** What has come of a reply that is not over yet. */
  public Reply partialReply() {
    return new Reply(List.copyOf(received));
  }

  public boolean isClosed() {
    return closed;
  }

  public Startup.Cancel cancelRequest() {
    return new Startup.Cancel(key.process(), key.secret());
  }

  public CompletableFuture<Reply> query(String sql) {
    return send(new Frontend.Query(sql));
  }

  /** Sends the messages and a Sync. */
  public CompletableFuture<Reply> pipeline(List<? extends Frontend> messages) {
    messages.forEach(wire::send);
    return send(Frontend.Signal.SYNC);
  }

  /** Sends messages that lead to one reply. */
  public CompletableFuture<Reply> send(Message... messages) {
    Arrays.stream(messages).forEach(wire::send);
    var reply = new CompletableFuture<Reply>();
    waiting.add(reply);
    if (closed) {
      endReply();
    }
    return reply;
  }

  /** All that comes from now on and is part of no other reply. */
  public CompletableFuture<List<Backend>> untilClosed() {
    return rest;
  }

  @Override
  public void message(Frame frame) {
    Backend message = Backend.parse(frame);
    received.add(message);
    switch (message) {
      case Backend.Authentication step -> authenticate(step);
      case Backend.KeyData data -> key = data;
      case Backend.Ready _ -> endReply();
      case Backend.CopyStart copy when copy.fromClient() -> endReply();
      default -> {}
    }
  }

  @Override
  public void violated(String why) {
    throw new AssertionError("the server broke the protocol: " + why);
  }

  @Override
  public void closed() {
    closed = true;
    while (!waiting.isEmpty()) {
      endReply();
    }
    rest.complete(received);
  }

  private void endReply() {
    if (!waiting.isEmpty()) {
      var reply = new Reply(received);
      received = new ArrayList<>();
      waiting.remove().complete(reply);
    }
  }

  private void authenticate(Backend.Authentication step) {
    if (step.code() == Backend.Authentication.SASL) {
      var body = new ByteWriter();
      byte[] first = ("n,," + CLIENT_FIRST).getBytes(UTF_8);
      Fields.string(body, "SCRAM-SHA-256");
      wire.send(new Frontend.Credential(body.int32(first.length).raw(first).toArray()));
    } else if (step.code() == Backend.Authentication.SASL_CONTINUE) {
      String serverFirst = new String(step.data(), UTF_8);
      String[] parts = serverFirst.split(",", -1);
      byte[] clientKey =
          ScramFunctions.clientKey(
              SCRAM_SHA_256, SALTED.computeIfAbsent(password + parts[1], _ -> salt(parts)));
      String last = "c=biws," + parts[0];
      byte[] signature =
          ScramFunctions.clientSignature(
              SCRAM_SHA_256,
              ScramFunctions.storedKey(SCRAM_SHA_256, clientKey),
              CLIENT_FIRST + "," + serverFirst + "," + last);
      String proof =
          Base64.getEncoder().encodeToString(ScramFunctions.clientProof(clientKey, signature));
      wire.send(new Frontend.Credential((last + ",p=" + proof).getBytes(UTF_8)));
    }
  }

  private byte[] salt(String[] serverFirst) {
    return ScramFunctions.saltedPassword(
        SCRAM_SHA_256,
        StringPreparation.POSTGRESQL_PREPARATION,
        password.toCharArray(),
        Base64.getDecoder().decode(serverFirst[1].substring(2)),
        Integer.parseInt(serverFirst[2].substring(2)));
  }
}
