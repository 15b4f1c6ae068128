package reprise.postgres.analysis.keys;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * What {@code hashtextextended} gives for ASCII text on a little-endian server: its variant of Bob
 * Jenkins's lookup3. With no seed, the low half is what {@code hashtext} gives.
 */
public final class TextHash {
  private static final int BLOCK = 12;
  private static final int[] MIXING = {4, 6, 8, 16, 19, 4};
  private static final int[] FINISHING = {14, 11, 25, 16, 4, 14, 24};

  private TextHash() {}

  public static long of(String text, long seed) {
    int whole = text.length() / BLOCK;
    ByteBuffer words =
        ByteBuffer.wrap(Arrays.copyOf(text.getBytes(US_ASCII), (whole + 1) * BLOCK))
            .order(ByteOrder.LITTLE_ENDIAN);
    var state = new int[3];
    Arrays.fill(state, 0x9e3779b9 + text.length() + 3_923_095);
    if (seed != 0) {
      state[0] += (int) (seed >>> Integer.SIZE);
      state[1] += (int) seed;
      mix(state);
    }
    for (int block = 0; block <= whole; block++) {
      state[0] += words.getInt();
      state[1] += words.getInt();
      state[2] += words.getInt() << (block < whole ? 0 : Byte.SIZE);
      if (block < whole) {
        mix(state);
      }
    }
    for (int i = 0; i < FINISHING.length; i++) {
      int by = state[(i + 1) % 3];
      state[(i + 2) % 3] = (state[(i + 2) % 3] ^ by) - Integer.rotateLeft(by, FINISHING[i]);
    }
    return (long) state[1] << Integer.SIZE | Integer.toUnsignedLong(state[2]);
  }

  private static void mix(int[] state) {
    for (int i = 0; i < MIXING.length; i++) {
      int by = state[(i + 2) % 3];
      state[i % 3] = (state[i % 3] - by) ^ Integer.rotateLeft(by, MIXING[i]);
      state[(i + 2) % 3] += state[(i + 1) % 3];
    }
  }
}
