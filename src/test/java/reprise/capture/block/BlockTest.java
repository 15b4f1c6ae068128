package reprise.capture.block;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reprise.model.Call;
import reprise.model.Failure;
import reprise.model.OrderKey;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.model.Statement;
import reprise.model.Touch;

class BlockTest {
  @Test
  void givesBackEveryField() {
    for (int seed = 0; seed < 30; seed++) {
      var random = new Random(seed);
      List<Request> requests =
          Stream.generate(() -> request(random)).limit(1 + random.nextInt(60)).toList();
      Block block = build(requests);
      assertThat(Block.decode(block.bytes())).usingRecursiveComparison().isEqualTo(requests);
      List<OrderKey> keys =
          requests.stream().map(Request::key).sorted(Comparator.naturalOrder()).toList();
      assertThat(block.count()).isEqualTo(requests.size());
      assertThat(block.lowest()).isEqualTo(keys.getFirst());
      assertThat(block.highest()).isEqualTo(keys.getLast());
    }
  }

  @Test
  void theStartOfABlockServesOnlyIfItHoldsEverySectionNeeded() {
    byte[] bytes = build(List.of(request(new Random(1)), request(new Random(2)))).bytes();
    assertThat(BlockReader.lengthFor(BlockReader.Need.EVERYTHING, bytes)).isEqualTo(bytes.length);
    int length = BlockReader.lengthFor(BlockReader.Need.STAMPS, bytes);
    for (int cut = 0; cut <= bytes.length; cut++) {
      assertThat(BlockReader.lengthFor(BlockReader.Need.STAMPS, Arrays.copyOf(bytes, cut)))
          .isEqualTo(cut < length ? -1 : length);
    }
    assertThat(new BlockReader(Arrays.copyOf(bytes, length)).tables())
        .isEqualTo(new BlockReader(bytes).tables());
  }

  @Test
  void refusesAnotherVersionAndACutBlock() {
    byte[] bytes = build(List.of(request(new Random(1)))).bytes();
    assertThatThrownBy(() -> Block.decode(Arrays.copyOf(bytes, bytes.length - 1)))
        .isInstanceOf(Failure.class);
    bytes[0] = 99;
    assertThatThrownBy(() -> Block.decode(bytes)).hasMessageContaining("format version 99");
  }

  private static Block build(List<Request> requests) {
    var builder = new BlockBuilder();
    requests.forEach(builder::add);
    return builder.finish();
  }

  private static Request request(Random random) {
    var arguments = new ArrayList<byte[]>();
    for (int i = random.nextInt(4); i > 0; i--) {
      arguments.add(random.nextInt(4) == 0 ? null : bytes(random));
    }
    var statement =
        new Statement(
            "SELECT 'é', " + random.nextInt(5),
            random.nextBoolean(),
            List.of(23, -5),
            List.of(1),
            List.of(),
            List.of(random.nextInt(2)),
            random.nextInt(4) == 0 ? "TABLE é" : "");
    List<Touch> touches = touches(random);
    return new Request(
        new OrderKey(number(random), number(random)),
        number(random) & Long.MAX_VALUE,
        Request.Kind.values()[random.nextInt(Request.Kind.values().length)],
        random.nextBoolean(),
        random.nextBoolean(),
        number(random),
        new Call(statement, arguments, bytes(random)),
        touches,
        random.nextBoolean() ? touches : touches(random),
        new Outcome(
            random.nextBoolean() ? "" : "40001",
            number(random),
            number(random),
            bytes(random),
            number(random)),
        Request.Check.values()[random.nextInt(Request.Check.values().length)]);
  }

  private static List<Touch> touches(Random random) {
    var touches = new ArrayList<Touch>();
    for (int i = random.nextInt(4); i > 0; i--) {
      String table = "t" + random.nextInt(20);
      long a = number(random);
      long b = number(random);
      touches.add(
          switch (random.nextInt(4)) {
            case 0 -> Touch.row(Touch.Mode.WRITE, table, a);
            case 1 -> Touch.wholeTable(Touch.Mode.AMEND, table);
            case 2 -> Touch.wholeTable(Touch.Mode.WRITE, Touch.EVERY_TABLE);
            default -> new Touch(Touch.Mode.READ, table, Math.min(a, b), Math.max(a, b));
          });
    }
    return touches;
  }

  private static long number(Random random) {
    long[] choices = {0, Long.MIN_VALUE, Long.MAX_VALUE, random.nextLong(), random.nextInt(70)};
    return choices[Math.min(4, random.nextInt(8))];
  }

  private static byte[] bytes(Random random) {
    var bytes = new byte[random.nextInt(3) * 70];
    Arrays.fill(bytes, (byte) random.nextInt());
    return bytes;
  }
}
