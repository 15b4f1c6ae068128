package reprise.run;

import reprise.model.Codec;
import reprise.model.Outcome;

/** A request whose replay did not return what production did. */
public record Finding(long request, long session, Outcome actual) {
  public static final Codec<Finding> CODEC =
      new Codec<>(
          (finding, out) ->
              finding.actual.writeTo(out.varint(finding.request).varint(finding.session)),
          in -> new Finding(in.varint(), in.varint(), Outcome.readFrom(in)));
}
