package reprise.postgres.gateway.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.postgres.sql.text.Sql;

/** The settings that the server reports to a session, and how it reads text under them. */
public final class ReportedSettings {
  private static final Set<String> ASCII_INSIDE_CHARACTERS =
      Set.of("SJIS", "SHIFT_JIS_2004", "BIG5", "GBK", "UHC", "GB18030", "JOHAB");

  private final Map<String, String> reported = new HashMap<>();
  private int version;
  private String replaced = "";
  private String standardStrings = "on";
  private String clientEncoding = "";
  private String serverEncoding = "";
  private String readingAtLogin = "";
  private String userAtLogin = "";
  private String timeReading = "";

  /** Whether those have changed in the open transaction. */
  private boolean readingChanged;

  /** Looks at a message from the server. */
  public void observe(Frame frame) {
    if (frame.type() == 'S' && Backend.parse(frame) instanceof Backend.ParameterStatus status) {
      String before = reading();
      replaced = Objects.requireNonNullElse(reported.put(status.name(), status.value()), "");
      switch (status.name()) {
        case "standard_conforming_strings" -> standardStrings = status.value();
        case "server_version" ->
            version = Integer.parseInt("0" + status.value().split("\\D", 2)[0]);
        case "client_encoding" -> clientEncoding = asTheServerSpells(status.value());
        case "server_encoding" -> serverEncoding = status.value();
        case "TimeZone", "DateStyle" ->
            timeReading = reported.get("TimeZone") + " " + reported.get("DateStyle");
        default -> {}
      }
      readingChanged |= !before.equals(reading());
    } else if (frame.type() == 'Z') {
      if (readingAtLogin.isEmpty()) {
        readingAtLogin = reading();
        userAtLogin = reported.getOrDefault("session_authorization", "");
      }
      readingChanged &= frame.body().int8() != 'I';
    }
  }

  /** A pooler reports an encoding as its client spelt it. */
  private static String asTheServerSpells(String encoding) {
    String bare = encoding.toUpperCase(Locale.ROOT).replaceAll("[^A-Z0-9]", "");
    return switch (bare.replace("WINDOWS", "WIN")) {
      case "UTF8", "UNICODE" -> "UTF8";
      case "SJIS", "SHIFTJIS", "MSKANJI", "WIN932" -> "SJIS";
      case "SHIFTJIS2004" -> "SHIFT_JIS_2004";
      case "BIG5", "WIN950" -> "BIG5";
      case "GBK", "WIN936" -> "GBK";
      case "UHC", "WIN949" -> "UHC";
      case "SQLASCII" -> "SQL_ASCII";
      case "GB18030", "JOHAB" -> bare;
      default -> encoding.toUpperCase(Locale.ROOT);
    };
  }

  /** A pooler may log in as another user than its client named. Empty if it did not say. */
  public String userAtLogin() {
    return userAtLogin;
  }

  public boolean readsAsAtLogin() {
    return reading().equals(readingAtLogin);
  }

  /** A transaction's end undoes a SET LOCAL, and a rollback any SET. */
  public boolean mayReadOtherwiseAfterTheTransaction() {
    return readingChanged;
  }

  /** The value that the last reported setting had before. */
  String replaced() {
    return replaced;
  }

  /** Whether the server has this major version, or a later one. */
  public boolean isAtLeast(int major) {
    return version >= major;
  }

  /** The settings by which the server reads the session's text. */
  public String reading() {
    return standardStrings + clientEncoding;
  }

  /** The settings by which the server reads a time. */
  public String timeReading() {
    return timeReading;
  }

  /** Whether one of the settings for text has this value. */
  public boolean readsWith(String value) {
    return value.equalsIgnoreCase(standardStrings)
        || value.replace("-", "").equalsIgnoreCase(clientEncoding);
  }

  /** Whether a backslash's byte is an escape in E strings only, and never half a character. */
  public boolean hasPlainBackslashes() {
    return standardStrings.equals("on") && !ASCII_INSIDE_CHARACTERS.contains(clientEncoding);
  }

  /** Whether the text is valid, and needs no conversion that could fail. */
  public boolean takesAsIs(Sql sql) {
    return clientEncoding.equals(serverEncoding)
        && !(sql.foreign() && clientEncoding.matches("UTF8|EUC.*"));
  }

  /** The text's length as an error's position counts it. Only UTF-8 is taken to join bytes. */
  public int characters(Sql sql) {
    String encoding = clientEncoding.equals("SQL_ASCII") ? serverEncoding : clientEncoding;
    boolean joins = encoding.equals("UTF8") && !serverEncoding.equals("SQL_ASCII");
    String text = sql.text();
    return joins || sql.foreign()
        ? text.codePointCount(0, text.length())
        : text.getBytes(UTF_8).length;
  }
}
