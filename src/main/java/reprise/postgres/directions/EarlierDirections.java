package reprise.postgres.directions;

import reprise.model.ByteReader;
import reprise.postgres.analysis.generated.ExecutionValues;
import reprise.postgres.directions.Directions.Action;
import reprise.postgres.directions.Directions.Flag;
import reprise.postgres.directions.Directions.Race;
import reprise.postgres.raw.RecordCodecs;
import reprise.postgres.result.NoticeDigest;
import reprise.postgres.result.ResultColumns;

/** Reads the {@link Directions} of formats 1 to 3. */
final class EarlierDirections {
  /** The first two bytes hold eight flags, the action, three more flags and this bit. */
  private static final int HAS_COLUMNS = 1 << 15;

  private static final int FLAGS = 11;
  private static final int ACTION_MASK = 0xF << 8;

  /** No action has this number. Two bytes with it, and a race in their low bits, may come first. */
  private static final int RACE = ACTION_MASK;

  private EarlierDirections() {}

  static Directions decode(byte[] context) {
    var in = new ByteReader(context);
    int first = in.int16();
    boolean raced = (first & ACTION_MASK) == RACE;
    int bits = raced ? in.int16() : first;
    var directions = new Directions(Action.values()[(bits & ACTION_MASK) >> 8]);
    directions.race = raced ? Race.values()[first & ~RACE] : Race.NONE;
    directions.described.columnNames =
        (bits & HAS_COLUMNS) == 0 ? ResultColumns.UNKNOWN : in.int32();
    for (int flag = 0; flag < FLAGS; flag++) {
      if ((bits >> (flag < 8 ? flag : flag + 4) & 1) != 0) {
        directions.flags.add(Flag.values()[flag]);
      }
    }
    directions.rollBackTo = in.string();
    directions.inputs.now = in.varint();
    directions.rowLimit = in.smallVarint();
    directions.inputs.given = in.list(ExecutionValues.Given.CODEC);
    directions.order.sortColumns = in.list(RecordCodecs.NATURAL);
    directions.inputs.copyData = in.bytes();
    directions.order.rows = in.raw(in.remaining());
    directions.notices = NoticeDigest.UNKNOWN;
    return directions;
  }
}
