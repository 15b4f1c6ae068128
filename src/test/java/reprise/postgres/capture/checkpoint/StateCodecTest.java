package reprise.postgres.capture.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.Serializable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import reprise.model.Reloadable;
import reprise.model.SerializableSupplier;

class StateCodecTest {
  private static final Object SURROUNDING = new Object();
  private static final StateCodec CODEC = new StateCodec(List.of(SURROUNDING));

  private record Entry(Line line, long time) {}

  private static final class Line implements Reloadable {
    static final Line NONE = new Line();
    final ArrayDeque<Entry> entries = new ArrayDeque<>();
    Object other;
    transient int cached = 1;

    @Override
    public void reloaded() {
      cached = entries.size() + 100;
    }
  }

  @Test
  void aCycleMayPassThroughARecord() {
    var entry = new Entry(new Line(), 7);
    entry.line.entries.add(entry);
    Entry copy = copy(entry);

    assertThat(copy.line).isNotSameAs(entry.line);
    assertThat(copy.line.entries.getFirst()).isSameAs(copy);
    assertThat(copy.line.cached).isEqualTo(101);
  }

  @Test
  void constantsAndSurroundingsKeepTheirIdentity() {
    List<Object> copy = copy(new ArrayList<>(List.of(Line.NONE, SURROUNDING)));
    assertThat(copy.getFirst()).isSameAs(Line.NONE);
    assertThat(copy.getLast()).isSameAs(SURROUNDING);
  }

  @Test
  void aHashTableThatHasShrunkKeepsItsOrder() {
    var map = new HashMap<Long, Long>();
    LongStream.range(0, 1000).forEach(it -> map.put(it, it));
    map.keySet().removeIf(it -> it % 101 != 0);
    Map<Long, Long> copy = copy(map);
    List.of(map, copy).forEach(it -> it.put(500L, 0L));

    assertThat(copy.keySet()).containsExactlyElementsOf(map.keySet());
    assertThat(List.copyOf(new HashMap<>(map).keySet())).isNotEqualTo(List.copyOf(map.keySet()));
  }

  @Test
  void aSerializableLambdaCapturesTheCopy() {
    var line = new Line();
    line.other = (SerializableSupplier<Line>) () -> line;
    Line copy = copy(line);
    assertThat(((Supplier<?>) copy.other).get()).isSameAs(copy);
  }

  @Test
  void whatCannotBeMadeAgainIsRefusedWithItsField() {
    Runnable lambda = () -> {};
    for (Object other :
        List.of(
            lambda,
            new Thread(lambda),
            new HashMap<>().values(),
            new TreeSet<>(Comparator.<String>reverseOrder()))) {
      var line = new Line();
      line.other = other;
      assertThatThrownBy(() -> CODEC.write(line)).hasMessageContaining("Line.other");
    }
  }

  /** The saved streams do not reach every class. */
  @Test
  void noFieldThatTheOrdererCanReachIsAPlainLambda() {
    JavaClasses main =
        new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("reprise.postgres", "reprise.capture", "reprise.model");
    Set<String> given = Set.of("CaptureStart", "OffLoop", "Beginning", "KnownPasswords");
    var seen = new HashSet<JavaClass>();
    var lambdas = new TreeSet<String>();
    var left = new ArrayDeque<>(List.of(main.get("reprise.postgres.capture.lifecycle.LiveOrder")));
    while (!left.isEmpty()) {
      JavaClass holder = left.remove();
      if (!main.contain(holder.getName())
          || given.contains(holder.getSimpleName())
          || !seen.add(holder)) {
        continue;
      }
      left.addAll(holder.getAllSubclasses());
      for (JavaField field : holder.getAllFields()) {
        if (field.getModifiers().contains(JavaModifier.STATIC)
            || field.getModifiers().contains(JavaModifier.TRANSIENT)) {
          continue;
        }
        left.addAll(field.getType().getAllInvolvedRawTypes());
        if (isPlainFunction(field.getRawType())
            || field.getType().getAllInvolvedRawTypes().stream()
                .anyMatch(it -> it.isEquivalentTo(Runnable.class))) {
          lambdas.add(field.getOwner().getSimpleName() + "." + field.getName());
        }
      }
    }

    assertThat(seen).hasSizeGreaterThan(300);
    // Those are given serializable ones.
    assertThat(lambdas)
        .containsExactly(
            "Archive.parts", "OrderingPass.batches", "StepBatches.receiver", "StepOutput.receiver");
  }

  private static boolean isPlainFunction(JavaClass type) {
    return type.isAnnotatedWith(FunctionalInterface.class)
        && !type.isAssignableTo(Serializable.class);
  }

  @SuppressWarnings("unchecked")
  private static <T> T copy(T object) {
    return (T) CODEC.read(CODEC.write(object), Object.class);
  }
}
