package reprise.run;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.model.Failure;

class AcceptFileTest {
  private static final StatementName ONE = new StatementName(0x0123456789abL);
  private static final StatementName TWO = new StatementName(0xfedcba987654L);

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "stmt-0123456789ab\nstmt-fedcba987654",
        "\ufeff# a list\r\n\r\nstmt-0123456789ab  SELECT 1\r\n  \r\nstmt-fedcba987654 # why\r\n",
        "\ufeffstmt-0123456789ab\r\ufeffstmt-fedcba987654\r",
        "\tSTMT-0123456789AB\u00a0\n  # stmt-000000000001\n-- stmt-000000000002\nstmt-fedcba987654",
        "\"stmt-0123456789ab  SELECT a, b\",\n,,\nstmt-fedcba987654;SELECT 1"
      })
  void namesAreReadAsPeopleSaveThem(String text) throws IOException {
    assertThat(read(text)).containsExactly(ONE, TWO);
  }

  @Test
  void aRemarkMayBeInAnotherEncoding() throws IOException {
    Path file = Files.writeString(folder.resolve("list"), ONE + " # gepr\u00fcft", ISO_8859_1);
    assertThat(AcceptFile.read(file)).containsExactly(ONE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT version()",
        "stmt-0123456789a",
        "stmt-0123456789abc",
        "stmt-0123456789ab, stmt-fedcba987654"
      })
  void anyOtherLineIsRefusedByItsNumber(String line) {
    assertThatThrownBy(() -> read("# a list\n" + line))
        .isInstanceOf(Failure.class)
        .hasMessageContaining("list, line 2: expected one statement's name");
  }

  @Test
  void aFileThatCannotBeReadSaysWhy() throws IOException {
    Path wide = Files.writeString(folder.resolve("wide"), ONE.toString(), UTF_16);
    assertThatThrownBy(() -> AcceptFile.read(wide)).hasMessageContaining("UTF-16");
    assertThatThrownBy(() -> AcceptFile.read(folder.resolve("none")))
        .hasMessageContaining("no such file");
    assertThatThrownBy(() -> AcceptFile.read(folder)).hasMessageContaining("directory");
  }

  private List<StatementName> read(String text) throws IOException {
    return AcceptFile.read(Files.writeString(folder.resolve("list"), text));
  }
}
