package reprise.postgres.connection;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.client.ScramClient;
import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.ServerFirstMessage;
import com.ongres.scram.common.StringPreparation;
import com.ongres.scram.common.exception.ScramException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteWriter;
import reprise.model.Failure;
import reprise.pgwire.Backend;
import reprise.pgwire.Fields;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.pgwire.Startup;
import reprise.pgwire.Wire;
import reprise.runtime.Env;

/** Logs connections in with a URL's password. */
public final class Login {
  /** {@code process} is the server's. */
  public record Opened(Wire wire, int process) {}

  private final ServerUrl url;
  private final Dialer dialer;
  private final Env env;

  /** Hashing the password takes milliseconds, and every connection gets the same salt. */
  private final Map<String, byte[]> saltedPasswords = new HashMap<>();

  public Login(Env env, ServerUrl url) {
    this.env = env;
    this.url = url;
    dialer = new Dialer(env, url);
  }

  /** The caller must take the wire over as soon as the future completes. */
  public CompletableFuture<Opened> open(String database, Map<String, String> settings) {
    return begin(url.user(), database, settings).thenCompose(exchange -> exchange.ready);
  }

  /** As another user. Empty if the server turns that down. */
  public CompletableFuture<Optional<Opened>> openAs(
      String user, String database, Map<String, String> settings) {
    return begin(user, database, settings).thenCompose(Handshake::unlessRefused);
  }

  /** Whether the server takes the password for that user's, or asks for none. */
  public CompletableFuture<Boolean> accepts(String user, String database) {
    return begin(user, database, Map.of())
        .thenCompose(
            exchange ->
                exchange
                    .unlessRefused()
                    .thenApply(
                        opened -> {
                          opened.ifPresent(it -> it.wire.send(Frontend.Signal.TERMINATE));
                          return exchange.authenticated;
                        }));
  }

  private CompletableFuture<Handshake> begin(
      String user, String database, Map<String, String> settings) {
    var parameters = new LinkedHashMap<>(settings);
    parameters.put("user", user);
    parameters.put("database", database);
    return dialer
        .dial()
        .thenApply(
            wire -> {
              var exchange = new Handshake(wire, user);
              wire.handTo(exchange);
              wire.send(new Startup.Hello(Startup.VERSION_3, parameters));
              return exchange;
            });
  }

  private final class Handshake implements Wire.Handler {
    final CompletableFuture<Opened> ready = new CompletableFuture<>();
    private final Wire wire;
    private final String user;
    private final String nonce =
        Long.toHexString(env.random().nextLong()) + Long.toHexString(env.random().nextLong());
    private @Nullable ScramClient scram;
    private int process;
    private boolean authenticated;
    private boolean refused;

    Handshake(Wire wire, String user) {
      this.wire = wire;
      this.user = user;
    }

    CompletableFuture<Optional<Opened>> unlessRefused() {
      return ready
          .thenApply(Optional::of)
          .exceptionallyCompose(
              error ->
                  refused
                      ? CompletableFuture.completedFuture(Optional.empty())
                      : CompletableFuture.failedFuture(error));
    }

    @Override
    public void message(Frame frame) {
      switch (Backend.parse(frame)) {
        case Backend.Authentication request -> {
          try {
            answer(request);
          } catch (ScramException | IllegalArgumentException error) {
            throw Failure.failed("SCRAM failed: " + error.getMessage());
          }
        }
        case Backend.Report report when report.error() -> {
          refused = true;
          String why = server() + " refused a connection: " + report.message();
          boolean restarts = report.sqlState().matches("57P0[123]");
          boolean full = report.sqlState().equals("53300");
          ready.completeExceptionally(
              full
                  ? Failure.unreachable(why)
                  : Failure.failed(restarts ? Failure.Code.SESSION_LOST : Failure.Code.NONE, why));
        }
        case Backend.KeyData key -> process = key.process();
        case Backend.Ready _ -> ready.complete(new Opened(wire, process));
        default -> {}
      }
    }

    @Override
    public void violated(String why) {
      refused = true;
      ready.completeExceptionally(Failure.failed("could not log in to " + server() + ": " + why));
    }

    @Override
    public void closed() {
      ready.completeExceptionally(Failure.unreachable(server() + " closed a new connection"));
    }

    private void answer(Backend.Authentication request) throws ScramException {
      var reply = new ByteWriter();
      String data = new String(request.data(), UTF_8);
      switch (request.code()) {
        case Backend.Authentication.OK -> authenticated = true;
        case Backend.Authentication.CLEARTEXT -> {
          if (!user.equals(url.user())) {
            // The server may pass it on to a directory, which locks accounts after wrong guesses.
            throw Failure.failed("the server wants the password of " + user + " in clear");
          }
          Fields.string(reply, url.password());
        }
        case Backend.Authentication.MD5 -> {
          byte[] secret = md5((url.password() + user).getBytes(UTF_8)).getBytes(UTF_8);
          Fields.string(
              reply, "md5" + md5(new ByteWriter().raw(secret).raw(request.data()).toArray()));
        }
        case Backend.Authentication.SASL -> {
          byte[] first = client(new byte[32]).clientFirstMessage().toString().getBytes(UTF_8);
          Fields.string(reply, ScramMechanism.SCRAM_SHA_256.getName());
          reply.int32(first.length).raw(first);
        }
        case Backend.Authentication.SASL_CONTINUE -> {
          scram = client(salted(ServerFirstMessage.parseFrom(data, nonce)));
          scram.clientFirstMessage();
          scram.serverFirstMessage(data);
          reply.raw(scram.clientFinalMessage().toString().getBytes(UTF_8));
        }
        case Backend.Authentication.SASL_FINAL ->
            Objects.requireNonNull(scram).serverFinalMessage(data);
        default -> throw Failure.failed("the server wants a login other than by password");
      }
      if (reply.size() > 0) {
        wire.send(new Frontend.Credential(reply.toArray()));
      }
    }

    private ScramClient client(byte[] saltedPassword) {
      return ScramClient.builder()
          .advertisedMechanisms(List.of(ScramMechanism.SCRAM_SHA_256.getName()))
          .username("*")
          .saltedPassword(saltedPassword)
          .nonceSupplier(() -> nonce)
          .build();
    }
  }

  private String server() {
    return "the server at " + url.address();
  }

  private byte[] salted(ServerFirstMessage challenge) {
    return saltedPasswords
        .computeIfAbsent(
            challenge.getSalt() + challenge.getIterationCount(),
            _ ->
                ScramFunctions.saltedPassword(
                    ScramMechanism.SCRAM_SHA_256,
                    StringPreparation.POSTGRESQL_PREPARATION,
                    url.password().toCharArray(),
                    Base64.getDecoder().decode(challenge.getSalt()),
                    challenge.getIterationCount()))
        .clone();
  }

  private static String md5(byte[] bytes) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("MD5").digest(bytes));
    } catch (NoSuchAlgorithmException missing) {
      throw Failure.failed("this Java has no MD5, which the server's login needs");
    }
  }
}
