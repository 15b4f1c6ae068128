package reprise.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import reprise.model.Failure;

/**
 * Reads the file that {@code --accept} names. A line is blank, a comment, or a statement's name
 * with any remark after it.
 */
public final class AcceptFile {
  /** With what editors and spreadsheets put before a line, a byte order mark among it. */
  private static final Pattern LINE =
      Pattern.compile(
          "[\\h\\uFEFF\",;]*+(?:(?:#|--).*|(%1$s)\\b(?!\\W*+%1$s)(.*))?"
              .formatted(StatementName.SYNTAX),
          Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

  private AcceptFile() {}

  /** Bad input if the file cannot be read, or has any other line. */
  public static List<StatementName> read(Path file) {
    return entries(file).stream().map(Entry::name).toList();
  }

  record Entry(int line, StatementName name, String remark) {}

  static List<Entry> entries(Path file) {
    List<String> lines = text(file).lines().toList();
    var names = new ArrayList<Entry>();
    for (int i = 0; i < lines.size(); i++) {
      Matcher line = LINE.matcher(lines.get(i));
      if (!line.matches()) {
        throw Failure.badInput(
            "%s, line %d: expected one statement's name, such as %s, or # and a comment. Copy names from the list that a replay writes"
                .formatted(file, i + 1, StatementName.of("SELECT version()")));
      }
      if (line.group(1) != null) {
        names.add(new Entry(i + 1, StatementName.parse(line.group(1)), line.group(2).strip()));
      }
    }
    return names;
  }

  private static String text(Path file) {
    try {
      String text = new String(Files.readAllBytes(file), UTF_8);
      if (text.contains("\0")) {
        throw Failure.badInput(file + " is UTF-16, or is no text: save it as plain text in UTF-8");
      }
      return text;
    } catch (IOException error) {
      String why =
          switch (error) {
            case NoSuchFileException _ -> "there is no such file";
            case AccessDeniedException _ -> "permission denied";
            default -> error.getMessage();
          };
      throw Failure.badInput("cannot read " + file + ": " + why);
    }
  }
}
