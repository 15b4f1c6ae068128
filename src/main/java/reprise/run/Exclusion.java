package reprise.run;

import java.util.Locale;
import reprise.model.Failure;

/** A client whose reads a run leaves out. */
public record Exclusion(By by, String name) {
  /** What the client is known by. */
  public enum By {
    USER,
    APPLICATION
  }

  public static Exclusion parse(String text) {
    for (By by : By.values()) {
      String start = new Exclusion(by, "").toString();
      if (text.startsWith(start) && text.length() > start.length()) {
        return new Exclusion(by, text.substring(start.length()));
      }
    }
    throw Failure.badInput("--exclude takes user=NAME or application=NAME");
  }

  /** As the option has it. */
  @Override
  public String toString() {
    return by.name().toLowerCase(Locale.ROOT) + "=" + name;
  }
}
