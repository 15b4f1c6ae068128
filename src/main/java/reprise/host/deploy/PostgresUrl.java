package reprise.host.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import reprise.model.Failure;
import reprise.runtime.Address;

/**
 * A server's URL, taken apart so that its password can be kept elsewhere. The parts are decoded,
 * except for {@code server} (hosts and ports, joined by commas) and {@code query}. An absent part
 * is empty.
 */
public record PostgresUrl(
    String user, String password, String server, String database, String query) {
  private static final String HOST = "(?:[\\w.-]+|\\[[\\p{XDigit}:.]+])(?::\\d{1,5})?";
  private static final Pattern FORM =
      Pattern.compile(
          "postgres(?:ql)?://(?:(?<user>[^:/@]*)(?::(?<password>[^/]*))?@)?"
              + "(?<server>%s(?:,%1$s)*)".formatted(HOST)
              + "(?:/(?<database>[^?@]*))?(?:\\?(?<query>.*))?");
  private static final Pattern STRAY_PERCENT = Pattern.compile("%(?!\\p{XDigit}{2})");
  private static final String PASSWORD_PARAMETER = "password=";

  /** {@code what} names the URL in a complaint, which never repeats it: it may hold a password. */
  public static PostgresUrl parse(String url, String what) {
    PostgresUrl parsed = parseProduction(url, what);
    if (parsed.server.contains(",")) {
      throw Failure.badInput(what + " names several hosts, which only production's URL may");
    }
    return parsed;
  }

  /** The same for a URL that may name several hosts. */
  public static PostgresUrl parseProduction(String url, String what) {
    Matcher parts = FORM.matcher(url);
    if (!parts.matches()) {
      throw Failure.badInput(
          what
              + " must look like postgresql://USER@HOST:PORT/DATABASE, with any other @ as %40 and"
              + " / as %2F");
    }
    if (STRAY_PERCENT.matcher(url).find()) {
      throw Failure.badInput(what + " has a % that is not followed by two hex digits");
    }
    String password = part(parts, "password");
    var parameters = new ArrayList<String>();
    for (String parameter : part(parts, "query").split("&", -1)) {
      if (parameter.startsWith(PASSWORD_PARAMETER)) {
        password = parameter.substring(PASSWORD_PARAMETER.length());
      } else {
        parameters.add(parameter);
      }
    }
    return new PostgresUrl(
        decode(part(parts, "user")),
        decode(password),
        part(parts, "server"),
        decode(part(parts, "database")),
        String.join("&", parameters));
  }

  /** The query's parameters, decoded. */
  public Map<String, String> parameters() {
    var parameters = new LinkedHashMap<String, String>();
    for (String pair : query.split("&", -1)) {
      String[] parts = pair.split("=", 2);
      if (!pair.isEmpty()) {
        parameters.put(parts[0], parts.length > 1 ? decode(parts[1]) : "");
      }
    }
    return parameters;
  }

  public PostgresUrl withPassword(String other) {
    return new PostgresUrl(user, other, server, database, query);
  }

  /** The same user and database, reached through a gateway. */
  public PostgresUrl through(Address gateway) {
    String host = gateway.host().contains(":") ? "[" + gateway.host() + "]" : gateway.host();
    return new PostgresUrl(user, password, host + ":" + gateway.port(), database, "");
  }

  public Connection connect() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://" + server + "/" + encode(database) + "?" + query, user, password);
  }

  /** The whole URL, password included. */
  public String reveal() {
    String login = encode(user) + (password.isEmpty() ? "" : ":" + encode(password));
    return "postgresql://"
        + (login.isEmpty() ? "" : login + "@")
        + server
        + (database.isEmpty() ? "" : "/" + encode(database))
        + (query.isEmpty() ? "" : "?" + query);
  }

  /** The URL without its password. */
  @Override
  public String toString() {
    return withPassword("").reveal();
  }

  private static String part(Matcher parts, String name) {
    return parts.group(name) == null ? "" : parts.group(name);
  }

  private static String decode(String text) {
    return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
  }

  private static String encode(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }
}
