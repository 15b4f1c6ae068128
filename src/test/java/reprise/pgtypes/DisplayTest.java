package reprise.pgtypes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DisplayTest {
  @ParameterizedTest
  @CsvSource({
    "23, fffffffe, -2",
    "1700, 0002000040000002000c0d48, -12.34",
    "1184, 0000000000000001, 2000-01-01 00:00:00.000001+00",
    "701, 3ff8000000000000, 1.5",
    "1082, 00000001, 2000-01-02",
    "23, 0001, \\x0001",
    "25, ff, \\xff",
    "600, 0102, \\x0102"
  })
  void showsKnownTypesAsTextAndTheRestAsHex(int oid, String hex, String shown) {
    assertThat(Display.binary(oid, HexFormat.of().parseHex(hex))).isEqualTo(shown);
  }
}
