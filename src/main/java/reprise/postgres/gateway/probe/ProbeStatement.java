package reprise.postgres.gateway.probe;

/**
 * A statement that the gateway prepares in a session. Each operator between spaces is qualified.
 */
record ProbeStatement(String name, String text) {
  static final String PREFIX = "reprise_";

  ProbeStatement {
    text = text.replaceAll(" ([-+=]|<>|<@|[<>]=?|!~~) ", " OPERATOR(pg_catalog.$1) ");
  }
}
