package reprise.postgres.state.base;

import static java.util.stream.Collectors.joining;

import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import reprise.model.ByteWriter;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.raw.CopyData;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.state.describe.BaseParts;
import reprise.postgres.state.scan.ContentDigests;
import reprise.postgres.state.scan.ScanBatch;
import reprise.postgres.state.scan.ScanSession;

/** Copies tables' rows and sequences' values out of production, and into a restore. */
public final class RowCopy {
  private static final int SEQUENCES_AT_ONCE = 100;

  /**
   * As pg_restore reads values. Nothing waits for the disk until the restore is marked complete.
   */
  private static final String LOADING =
      "SET default_transaction_read_only = off; SET synchronous_commit = off; SET lock_timeout = 0;"
          + " SET search_path = pg_catalog; SET xmloption = content; SET array_nulls = on; SET %s = on"
              .formatted(Remotes.BUILDING);

  private RowCopy() {}

  /** Gives each piece's rows in the order in which they are stored, by its place in the batch. */
  public static void dump(
      ScanSession scan, ScanBatch batch, String encoding, BiConsumer<Integer, byte[]> parts) {
    var out = new Packer(parts);
    if (batch.isSingle()) {
      copy(scan, batch.from(), batch.pieces().getFirst().columns(), encoding, out);
    } else {
      String records =
          batch.union(
              it ->
                  "ROW(r.*)::text FROM (SELECT %s FROM %s r) r".formatted(it.columns(), it.from()));
      copy(scan, records, "*", encoding, new RecordRows(out::write));
    }
    out.emit();
  }

  private static void copy(
      ScanSession scan, String source, String columns, String encoding, OutputStream out) {
    scan.plan(
        source,
        from -> "SELECT %s FROM %s r".formatted(columns, from),
        query -> {
          scan.database()
              .copyOut(
                  "COPY (%s) TO STDOUT (ENCODING %s)".formatted(query, Database.literal(encoding)),
                  out);
          return out;
        });
  }

  /** A partition's rows go through its root, since hashes of enums and OIDs change in a restore. */
  static void load(Database database, BaseParts.Load load, Archive base, String encoding) {
    database.execute(LOADING);
    String target = quoted(load.target());
    Stream<byte[]> text = base.select(load.parts()).stream().map(CopyData::unpack);
    try {
      String table = Tokens.of(target).slice(0, 3).text();
      List<String> computed = GeneratedValues.computedIn(database, table);
      if (load.isOf(table) && load.columns().stream().anyMatch(computed::contains)) {
        List<Boolean> kept = load.columns().stream().map(it -> !computed.contains(it)).toList();
        String columns =
            load.columns().stream()
                .filter(it -> !computed.contains(it))
                .map(Database::quote)
                .collect(joining(", ", " (", ")"));
        target = table + (kept.contains(true) ? columns : "");
        text = text.map(new GeneratedValues.Omitter(kept));
      }
      database.copyIn(
          "COPY %s FROM STDIN (ENCODING %s)".formatted(target, Database.literal(encoding)), text);
    } catch (Failure failure) {
      if (failure.kind != Failure.Kind.FAILED) {
        throw failure;
      }
      throw Failure.failed(
          "the rows of %s did not load: %s"
              .formatted(load.target(), RestoreErrors.withoutValues(Failure.describe(failure))));
    }
  }

  /** Production quoted only its own version's keywords. */
  static String quoted(String names) {
    return Tokens.of(names).list().stream()
        .map(token -> token.isName() ? Database.quote(token.name()) : token.text())
        .collect(joining(" "));
  }

  public static String encodingOf(Database database) {
    return database.text("SELECT getdatabaseencoding()");
  }

  /** Queries that give {@link BaseParts#sequences}, each by a few sequences of the same owners. */
  public static Map<List<Long>, String> sequenceQueries(Database database) {
    return database
        .rows(
            """
            SELECT c.oid, (relowner, nspowner), format('SELECT %%L, last_value, is_called FROM %%1$s', %s)
            FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
            WHERE relkind = 'S' AND (%s OR c.oid IN (SELECT unnest(extconfig) FROM pg_extension))
            """
                .formatted(ContentDigests.NAME, ContentDigests.USERS_OWN))
        .stream()
        .collect(Collectors.groupingBy(it -> it.get(1)))
        .values()
        .stream()
        .flatMap(owned -> owned.stream().gather(Gatherers.windowFixed(SEQUENCES_AT_ONCE)))
        .collect(
            Collectors.toMap(
                some -> some.stream().map(it -> Long.valueOf(it.getFirst())).toList(),
                some -> some.stream().map(List::getLast).collect(joining(" UNION ALL "))));
  }

  static void setSequence(Database database, List<String> sequence) {
    database.execute(LOADING);
    database.rows("SELECT setval(?, ?::bigint, ?::boolean)", sequence.toArray());
  }

  private static final class Packer extends OutputStream {
    private final BiConsumer<Integer, byte[]> parts;
    private final ByteWriter text = new ByteWriter();

    private int piece;

    Packer(BiConsumer<Integer, byte[]> parts) {
      this.parts = parts;
    }

    void write(int ofPiece, ByteWriter row) {
      if (ofPiece != piece) {
        emit();
        piece = ofPiece;
      }
      write(row.array(), 0, row.size());
    }

    @Override
    public void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      for (int done = 0; done < length; ) {
        int taken = Math.min(length - done, Dump.PART_BYTES - text.size());
        text.raw(bytes, offset + done, taken);
        done += taken;
        if (text.size() == Dump.PART_BYTES) {
          emit();
        }
      }
    }

    void emit() {
      if (text.size() > 0) {
        parts.accept(piece, CopyData.pack(text));
        text.truncate(0);
      }
    }
  }
}
