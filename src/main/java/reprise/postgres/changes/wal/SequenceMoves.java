package reprise.postgres.changes.wal;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import reprise.model.Codec;
import reprise.postgres.connection.Database;
import reprise.postgres.raw.Hazards;

/**
 * The values that the WAL shows for sequences, which tell when one was set back. That lasts whether
 * or not its transaction commits.
 */
final class SequenceMoves {
  /** A draw logs the value that lies this many further on. */
  private static final int LOGGED_AHEAD = 32;

  /** A setval, or a logged draw. {@code xid} is 0 in a subtransaction that has no ID. */
  record Move(long position, int file, int xid, long value) {
    static final Codec<Move> CODEC =
        new Codec<>(
            (it, out) -> out.varint(it.position).int32(it.file).int32(it.xid).signed(it.value),
            in -> new Move(in.varint(), in.int32(), in.int32(), in.signed()));
  }

  /** Where the sequences stood at a position in the WAL, by their files. */
  record Origin(long position, Map<Integer, Hazards.Position> sequences) {
    static final Codec<Origin> CODEC = Codec.json(Origin.class);

    static Origin of(Database database, Map<Long, Hazards.Position> byOid) {
      var byFile = new HashMap<Integer, Hazards.Position>();
      long position = database.currentLsn();
      for (List<String> row :
          database.rows("SELECT oid, relfilenode FROM pg_class WHERE relkind = 'S'")) {
        byFile.computeIfAbsent(
            Integer.parseUnsignedInt(row.get(1)), _ -> byOid.get(Long.valueOf(row.get(0))));
      }
      return new Origin(position, byFile);
    }
  }

  private final Map<Integer, List<Move>> byFile = new HashMap<>();

  /** Takes them in their order. Of a stretch in one direction, it keeps the ends. */
  void add(Move move) {
    List<Move> moves = byFile.computeIfAbsent(move.file, _ -> new ArrayList<>());
    if (moves.size() > 1) {
      long middle = moves.getLast().value;
      long first = moves.get(moves.size() - 2).value;
      if (Math.min(first, move.value) < middle && middle < Math.max(first, move.value)) {
        moves.removeLast();
      }
    }
    moves.add(move);
  }

  List<Move> all() {
    return byFile.values().stream().flatMap(List::stream).toList();
  }

  /**
   * The moves that no draw can have made. Any may be given twice.
   *
   * @param latest has each file's latest among earlier moves, and gets these too
   */
  static List<Move> setBacks(Origin origin, List<Move> moves, Map<Integer, Move> latest) {
    var found = new ArrayList<Move>();
    for (Move move :
        moves.stream()
            .filter(it -> it.position > origin.position)
            .distinct()
            .sorted(Comparator.comparingLong(Move::position))
            .toList()) {
      Hazards.Position first =
          origin.sequences.getOrDefault(move.file, new Hazards.Position(Long.MIN_VALUE, 1));
      Move earlier = latest.get(move.file);
      if (earlier != null && earlier.position >= move.position) {
        continue;
      }
      latest.put(move.file, move);
      if (earlier == null && first.last() == Long.MIN_VALUE) {
        continue;
      }
      long reached =
          earlier == null ? first.last() + LOGGED_AHEAD * first.increment() : earlier.value;
      if (first.increment() > 0 ? move.value <= reached : move.value >= reached) {
        found.add(move);
      }
    }
    return found;
  }
}
