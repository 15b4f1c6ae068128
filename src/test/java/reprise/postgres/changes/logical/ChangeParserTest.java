package reprise.postgres.changes.logical;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import reprise.model.Failure;

class ChangeParserTest {
  private static final Map<String, String> LINES = new LinkedHashMap<>();

  static {
    LINES.put("INSERT: id[integer]:1 v[text]:'it''s'", "{} {id=1, v=it's}");
    LINES.put("INSERT: id[integer]:2 v[text]:null", "{} {id=2, v=null}");
    LINES.put("UPDATE: id[integer]:1 v[text]:unchanged-toast-datum", "{} {id=1}");
    LINES.put("UPDATE: id[integer]:unchanged-toast-datum v[text]:''", "{} {v=}");
    LINES.put("INSERT: id[integer]:3 v[boolean]:true w[bit]:B'1'", "{} {id=3, v=t, w=1}");
    LINES.put("INSERT: id[integer]:4 vv[integer[]]:'{1}'", "{} {id=4, vv={1}}");
    LINES.put("INSERT: \"a[\"\"]: \"[\"t]:\"]:' new-tuple: '", "{} {a[\"]: = new-tuple: }");
    LINES.put(
        "UPDATE: old-key: v[text]:'x' new-tuple: id[integer]:5 v[text]:'y'", "{v=x} {id=5, v=y}");
    LINES.put("UPDATE: old-key: new-tuple: id[integer]:5", "{} {id=5}");
    LINES.put("DELETE: id[integer]:6", "{id=6} {}");
    LINES.put("DELETE: (no-tuple-data)", "{} {}");
    LINES.put("TRUNCATE: (no-flags)", "{} {}");
  }

  @Test
  void aLineMeansTheSameAfterAnyOtherOfItsTable() {
    LINES.forEach(
        (first, earlier) ->
            LINES.forEach(
                (second, later) -> {
                  var parser = new ChangeParser();
                  RowChange one = parser.parse(1, "table public.\"t: \": " + first);
                  RowChange other = parser.parse(2, "table public.\"t: \": " + second);
                  assertThat(one.before() + " " + one.after()).isEqualTo(earlier);
                  assertThat(other.before() + " " + other.after()).isEqualTo(later);
                  assertThat(other.table()).isEqualTo("public.\"t: \"");
                  assertThat(second).startsWith(other.kind() + ":");
                }));
  }

  @Test
  void aLineInAnUnknownFormIsRefusedAndHarmsNoLaterOne() {
    var parser = new ChangeParser();
    for (String line :
        new String[] {"MERGE: a[int]:1", "INSERT: a[int]:'x", "INSERT: a[int]:'x'y"}) {
      assertThatThrownBy(() -> parser.parse(1, "table t: " + line)).isInstanceOf(Failure.class);
      assertThat(parser.parse(1, "table t: INSERT: b[int]:1").after()).isEqualTo(Map.of("b", "1"));
    }
  }
}
