package reprise.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FilterWriter;
import java.io.IOException;
import java.io.PrintStream;
import java.io.Writer;
import org.jspecify.annotations.Nullable;
import reprise.model.Sensitive;
import reprise.report.Words;

/**
 * Escapes what a terminal would act on, since any output may quote a client. The escapes are
 * JSON's, so JSON keeps its meaning.
 */
final class SafeText {
  /** For the colours and the progress line of Reprise's own. */
  static final PrintStream RAW_ERROR = System.err;

  private SafeText() {}

  static String of(String text) {
    return Words.escaped(text);
  }

  static Writer to(Writer target) {
    return new FilterWriter(target) {
      @Override
      public void write(int unit) throws IOException {
        out.write(of(String.valueOf((char) unit)));
      }

      @Override
      public void write(char[] text, int offset, int length) throws IOException {
        out.write(of(new String(text, offset, length)));
      }

      @Override
      public void write(String text, int offset, int length) throws IOException {
        out.write(of(text.substring(offset, offset + length)));
      }
    };
  }

  /** Errors and logs hold no captured values either. */
  static void guardStandardError() {
    System.setErr(
        new PrintStream(System.err, true, UTF_8) {
          @Override
          public void print(@Nullable String text) {
            super.print(of(Sensitive.hidden(String.valueOf(text))));
          }
        });
  }
}
