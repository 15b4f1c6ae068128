package reprise.capture.lines;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Call;
import reprise.model.Hashes;
import reprise.model.OrderKey;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.model.Request.Kind;
import reprise.model.Statement;
import reprise.model.Touch;

/**
 * One line: a request's stamp.
 *
 * @param type what the objects are accessed as: a commit writes them, and the others read them
 * @param kind what the request is counted as
 * @param touches those that no object can express
 * @param snapshotNode whether the plan has a node for its snapshot. An import ignores that.
 */
record Line(
    long ts,
    long session,
    Kind type,
    Kind kind,
    List<String> objects,
    List<Touch> touches,
    boolean snapshotNode) {
  private static final Statement IMPORTED = Statement.plain("-- an imported stamp");
  private static final Outcome NO_OUTCOME = new Outcome("", 0, 0, new byte[0], 0);
  private static final int MAX_INTEGER_LENGTH = 20;

  /**
   * The request, whose call keeps what {@link #ofImported} needs. Until the import has sorted it,
   * its session may be negative and its start time is the line's number.
   */
  Request toRequest(long lineNumber) {
    Touch.Mode mode = modeOf(type);
    var stamp = new ArrayList<Touch>(objects.size() + touches.size());
    var names = new ArrayList<byte @Nullable []>(objects.size());
    for (String object : objects.size() > 1 ? new LinkedHashSet<>(objects) : objects) {
      stamp.add(touchOf(mode, object));
    }
    objects.forEach(object -> names.add(object.getBytes(UTF_8)));
    stamp.addAll(touches);
    byte[] context =
        new ByteWriter(24).signed(session).int8(type.ordinal()).varint(touches.size()).toArray();
    return new Request(
        new OrderKey(ts, type == Kind.COMMIT ? 0 : 1),
        session,
        kind,
        true,
        true,
        lineNumber,
        new Call(IMPORTED, names, context),
        stamp,
        stamp,
        NO_OUTCOME,
        Request.Check.UNDECIDABLE);
  }

  static Line ofImported(Request request) {
    var context = new ByteReader(request.call().context());
    long session = context.signed();
    Kind type = Kind.values()[context.int8()];
    var objects = new ArrayList<String>();
    for (byte[] name : request.call().arguments()) {
      objects.add(new String(requireNonNull(name), UTF_8));
    }
    List<Touch> stamp = request.touches();
    return new Line(
        request.key().major(),
        session,
        type,
        request.kind(),
        objects,
        stamp.subList(stamp.size() - context.smallVarint(), stamp.size()),
        false);
  }

  /** A commit that lost a conflict has the type of its stamp, which is a read's. */
  static Line ofRecorded(long id, Request request) {
    List<Touch> stamp = request.touches();
    Kind kind = request.kind();
    boolean commits =
        stamp.isEmpty()
            ? kind == Kind.COMMIT || kind == Kind.ROLLBACK
            : stamp.stream().anyMatch(touch -> touch.mode() != Touch.Mode.READ);
    Kind type = commits ? Kind.COMMIT : kind == Kind.WRITE ? Kind.WRITE : Kind.READ;
    var objects = new ArrayList<String>();
    var others = new ArrayList<Touch>();
    for (Touch touch : stamp) {
      if (touch.mode() == modeOf(type)
          && touch.low() == touch.high()
          && touch.table().indexOf('/') < 0) {
        objects.add(touch.table() + "/" + touch.low());
      } else {
        others.add(touch);
      }
    }
    return new Line(id, request.session(), type, kind, objects, others, request.snapshotNode());
  }

  private static Touch.Mode modeOf(Kind type) {
    return type == Kind.COMMIT ? Touch.Mode.WRITE : Touch.Mode.READ;
  }

  /** Objects with no '/' share a table with no name, and a table named "*" is not every table. */
  private static Touch touchOf(Touch.Mode mode, String object) {
    int slash = object.indexOf('/');
    String table = slash < 0 ? "" : object.substring(0, slash);
    return Touch.row(
        mode,
        table.equals(Touch.EVERY_TABLE) ? table + "/" : table,
        slash < 0 ? Hashes.of(object) : positionOf(object, object.substring(slash + 1)));
  }

  /** Only an integer's one canonical spelling sits at its value: "7", but not "07" or "+7". */
  private static long positionOf(String object, String key) {
    boolean digits = !key.isEmpty() && key.length() <= MAX_INTEGER_LENGTH;
    long value = 0;
    for (int i = key.startsWith("-") ? 1 : 0; digits && i < key.length(); i++) {
      int digit = key.charAt(i) - '0';
      digits = digit >= 0 && digit <= 9;
      value = value * 10 + digit;
    }
    value = key.startsWith("-") ? -value : value;
    return digits && Long.toString(value).equals(key) ? value : Hashes.of(object);
  }
}
