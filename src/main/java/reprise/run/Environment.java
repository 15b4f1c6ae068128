package reprise.run;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Codec;

/**
 * What a run's test server was like as the run began.
 *
 * @param facts by their names in words, the most telling first
 * @param settings by their names
 */
public record Environment(Map<String, String> facts, Map<String, String> settings) {
  static final Codec<Environment> CODEC = Codec.json(Environment.class);

  /** A value is null on the side that has no such thing. */
  public record Difference(String what, @Nullable String a, @Nullable String b) {}

  /** It leaves out the settings that only one server knows or shows. */
  public List<Difference> differences(Environment b) {
    var names = new LinkedHashSet<>(facts.keySet());
    names.addAll(b.facts.keySet());
    return Stream.concat(
            names.stream().map(it -> new Difference(it, facts.get(it), b.facts.get(it))),
            settings.keySet().stream()
                .filter(b.settings::containsKey)
                .map(
                    it ->
                        new Difference("the setting " + it, settings.get(it), b.settings.get(it))))
        .filter(it -> !Objects.equals(it.a, it.b))
        .toList();
  }
}
