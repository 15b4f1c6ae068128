package reprise.postgres.replay.change;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import reprise.model.Json;

class DeviationTest {
  @Test
  void itsWordsDecideNothing() {
    assertThat(Deviation.ofSetting("application_name", " is SUPERUSER").altersAccess()).isFalse();
    assertThat(Deviation.ofSetting("search_path", ": reworded").altersAccess()).isTrue();
    assertThat(Deviation.ofSetting("TimeZone", " is UTC").altersSortKeys()).isTrue();
    assertThat(
            new Deviation(Deviation.Kind.RIGHTS, "log_reader", "log_reader has NOINHERIT")
                .onlyTunes())
        .isFalse();
  }

  @Test
  void bothStoredFormsAreRead() {
    Deviation zone = Deviation.ofSetting("TimeZone", " is UTC");
    assertThat(Json.MAPPER.readValue(Json.MAPPER.writeValueAsString(zone), Deviation.class))
        .isEqualTo(zone);
    Deviation earlier = Json.MAPPER.readValue("\"row_security is off\"", Deviation.class);
    assertThat(earlier.detail()).isEqualTo("row_security is off");
    assertThat(earlier.altersAccess()).isTrue();
  }
}
