package reprise.postgres.changes.logical;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommitLineTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-06 05:38:04.12+00",
        "2028-02-29 23:59:59+00",
        "2027-12-31 00:00:00.000001-05",
        "1999-10-09 08:07:06.999999+11"
      })
  void itsTimeIsThatOfTheLibrary(String time) {
    Instant expected = OffsetDateTime.parse(time.replace(' ', 'T') + ":00").toInstant();

    assertThat(Part.timeOfCommit("COMMIT 7 (at " + time + ")"))
        .isEqualTo(ChronoUnit.MICROS.between(Instant.EPOCH, expected));
  }
}
