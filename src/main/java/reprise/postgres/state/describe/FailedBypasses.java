package reprise.postgres.state.describe;

import java.util.List;
import reprise.model.Codec;

/**
 * The tables that someone past the gateways tried to write to. A write that fails or finds no row
 * leaves no row change, so no replay has a step for it.
 */
public record FailedBypasses(List<String> tables) {
  public static final String KEY = "postgres/failed-bypasses";
  public static final Codec<FailedBypasses> CODEC = Codec.json(FailedBypasses.class);
}
