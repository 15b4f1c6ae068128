package reprise.postgres.gateway.wire;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.security.MessageDigest;
import java.util.LinkedHashMap;
import reprise.gateway.FrontDoor;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.pgwire.Startup;
import reprise.pgwire.Wire;
import reprise.postgres.connection.Pipe;

/** A session's login, in which the client and the server authenticate each other. */
public final class LoginRelay {
  /** PostgreSQL's limit on a Kerberos ticket or an OAuth token. */
  private static final int MAX_CREDENTIAL_BYTES = 65_535;

  private static final String WITH_BINDING = "SCRAM-SHA-256-PLUS\0";
  private static final String BINDING_HINT =
      "This is a Reprise gateway, and SCRAM's channel binding fails if its certificate is not the"
          + " server's. Connect with channel_binding=disable (JDBC: channelBinding=disable), or"
          + " give the gateway the server's certificate and key as certs/sql_port.crt and"
          + " sql_port.key.";

  private final FrontDoor.Client client;
  private final Wire server;
  private Backend.KeyData key = new Backend.KeyData(0, new byte[0]);
  private boolean bindsChannel;
  private boolean challenged;
  private boolean over;

  public LoginRelay(FrontDoor.Client client, Wire server) {
    this.client = client;
    this.server = server;
  }

  public void start(Startup.Hello hello) {
    server.send(hello);
    client.wire().limit(MAX_CREDENTIAL_BYTES);
  }

  public boolean isOver() {
    return over;
  }

  public int process() {
    return key.process();
  }

  public Startup.Cancel cancel() {
    return new Startup.Cancel(key.process(), key.secret());
  }

  public boolean isMeantBy(Startup.Cancel cancel) {
    return over
        && cancel.process() == key.process()
        && MessageDigest.isEqual(cancel.secret(), key.secret());
  }

  public void fromClient(Frame frame) {
    bindsChannel |=
        new String(frame.bytes(), frame.bodyOffset(), frame.bodyLength(), US_ASCII)
            .startsWith(WITH_BINDING);
    server.forward(frame);
  }

  /** Channel binding is offered only to a client that has a channel to bind. */
  public void fromServer(Frame frame) {
    switch (Backend.parse(frame)) {
      case Backend.Authentication offer
          when offer.code() == Backend.Authentication.SASL && !client.encrypted() -> {
        challenged = true;
        String plain = new String(offer.data(), US_ASCII).replace(WITH_BINDING, "");
        client.wire().send(new Backend.Authentication(offer.code(), plain.getBytes(US_ASCII)));
        return;
      }
      case Backend.Authentication request when request.code() != Backend.Authentication.OK ->
          challenged = true;
      case Backend.Authentication _ when !challenged && !client.wire().isLoopback() -> {
        // The server trusts the gateway's address, which says nothing of this client.
        client
            .wire()
            .send(
                Backend.Report.fatal(
                    "28000",
                    "the server asked for no password, which a gateway needs of clients on other"
                        + " machines: change trust in pg_hba.conf"));
        client.wire().close();
        server.close();
        return;
      }
      case Backend.Authentication _ -> bindsChannel = false;
      case Backend.Report error when bindsChannel && error.sqlState().matches("28000|08P01") -> {
        var fields = new LinkedHashMap<>(error.fields());
        fields.put('H', BINDING_HINT);
        client.wire().send(new Backend.Report(error.error(), fields));
        return;
      }
      case Backend.KeyData given -> key = given;
      case Backend.Ready _ -> {
        over = true;
        client.wire().limit(LargeRequests.WHOLE_BYTES);
        client.wire().limitInParts(Pipe.MAX_MESSAGE_BYTES);
      }
      default -> {}
    }
    client.wire().forward(frame);
  }
}
