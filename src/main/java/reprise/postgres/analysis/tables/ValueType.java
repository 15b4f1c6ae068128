package reprise.postgres.analysis.tables;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.catalog.Signatures;
import reprise.postgres.analysis.keys.KeyValues;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.text.Tokens;

/**
 * What is known of a value's type, and of what it was made from.
 *
 * @param oid 0 if it is not known
 * @param traits a bit for each {@link Trait} that it may have
 */
public record ValueType(long oid, int traits, Scale scale) {
  public static final ValueType PLAIN = new ValueType(0, 0, Scale.WHOLE);
  public static final long BIGINT = 20;
  public static final long OID = 26;
  public static final long JSON = 114;
  public static final long MACADDR8 = 774;
  public static final long INT_ARRAY = 1007;
  public static final long OID_ARRAY = 1028;
  public static final long MONEY = 790;
  public static final long CHAR = 1042;
  public static final long INTERVAL = 1186;
  public static final long NUMERIC_ARRAY = 1231;
  public static final long NUMERIC = 1700;
  public static final Set<Long> FLOATS = Signatures.FLOATS;
  public static final Set<Long> DATES = Set.of(1082L, 1114L, 1184L);

  /** The geometric types, which are made of floats. */
  public static final Set<String> SHAPES = Tokens.words("point line lseg box path polygon circle");

  /** A value passes these on to what is computed from it, unless that has a type of its own. */
  public enum Trait {
    /** Values that are equal may look different, as 1.0 and 1.00 do. */
    LOOSE,
    /** A float, or an array or a shape of floats. */
    FLOAT,
    /** One of the database's own types with floats in it, which may have other fields too. */
    FLOAT_FIELDS,
    /** It holds dates or times, so that a string such as 'now' reads the clock. */
    TIME,
    /** Its type is not known. */
    UNTYPED,
    /** An OID that prints as a name, such as a regclass. */
    OBJECT_ID,
    /** It depends on a column or a variable. This, QUERY, STORED and ROUTINE always pass on. */
    VARIES,
    /** It depends on one of the client's parameters, whose types only an execution shows. */
    ARGUMENT,
    /** It holds a subquery. */
    QUERY,
    /** It may come from a table. */
    STORED,
    /** One of the database's own routines had a part in it. */
    ROUTINE
  }

  private static final int ORIGINS =
      bit(Trait.VARIES) | bit(Trait.QUERY) | bit(Trait.STORED) | bit(Trait.ROUTINE);

  private static final Set<Long> SHAPE_TYPES = Set.of(600L, 601L, 602L, 603L, 604L, 628L, 718L);

  /** The floats, and the arrays of those and of shapes. */
  private static final Set<Long> FLOAT_TYPES =
      Set.of(700L, 701L, 1021L, 1022L, 629L, 719L, 1017L, 1018L, 1019L, 1020L, 1027L);

  /** Jsonb and numeric ranges, and arrays of those, of floats, of numeric and of interval. */
  private static final Set<Long> LOOSE_TYPES =
      Set.of(1021L, 1022L, 1187L, 1231L, 3802L, 3807L, 3906L, 3907L, 4532L, 6151L);

  private static final Set<Long> TIME_TYPES =
      Set.of(
          1082L, 1083L, 1114L, 1115L, 1182L, 1183L, 1184L, 1185L, 1266L, 1270L, 3908L, 3909L, 3910L,
          3911L, 3912L, 3913L, 4533L, 4534L, 4535L);

  /** The types that hold an OID and print its object's name, each with its array type. */
  private static final Set<Long> OBJECT_ID_TYPES =
      Set.of(
          24L, 1008L, 2202L, 2207L, 2203L, 2208L, 2204L, 2209L, 2205L, 2210L, 2206L, 2211L, 3734L,
          3735L, 3769L, 3770L, 4089L, 4090L, 4096L, 4097L, 4191L, 4192L);

  private static final Pattern OBJECT_ID_NAMES =
      Pattern.compile(
          "reg(proc(edure)?|oper(ator)?|class|type|config|dictionary|namespace|role|collation)");

  private static final Map<String, Long> BY_NAME =
      byName(
          "16 bool boolean, 19 name, 20 int8 bigint, 21 int2 smallint, 23 int4 int integer, 25"
              + " text, 26 oid, 114 json, 700 float4 real, 701 float8 float double, 774 macaddr8,"
              + " 790 money, 1042 bpchar char character, 1043 varchar, 1082 date, 1083 time, 1114"
              + " timestamp, 1184 timestamptz, 1186 interval, 1266 timetz, 1700 numeric decimal"
              + " dec, 2950 uuid, 3802 jsonb, 3906 numrange, 3908 tsrange, 3910 tstzrange, 3912"
              + " daterange, 4533 tsmultirange, 4534 tstzmultirange, 4535 datemultirange");

  /** {@code composite} is true for the database's own types that hold other values. */
  public static ValueType of(Catalog.Column column, boolean composite) {
    ValueType type = of(column.type()).with(Trait.VARIES);
    type = composite ? type.with(Trait.LOOSE).with(Trait.TIME) : type;
    type = column.holdsFloats() && !type.is(Trait.FLOAT) ? type.with(Trait.FLOAT_FIELDS) : type;
    type = column.deterministic() ? type : type.with(Trait.LOOSE);
    Integer scale = column.scale();
    if (scale != null && column.type() != INTERVAL) {
      return type.with(Scale.of(scale));
    } else if (column.type() == NUMERIC) {
      return type.with(column.deterministic() ? Scale.UNIFORM : Scale.MIXED);
    }
    return composite || column.type() == NUMERIC_ARRAY ? type.with(Scale.UNKNOWN) : type;
  }

  public static ValueType of(long oid) {
    return new ValueType(
        oid,
        (LOOSE_TYPES.contains(oid) ? bit(Trait.LOOSE) : 0)
            | (FLOAT_TYPES.contains(oid) || SHAPE_TYPES.contains(oid) ? bit(Trait.FLOAT) : 0)
            | (OBJECT_ID_TYPES.contains(oid) ? bit(Trait.OBJECT_ID) : 0)
            | (TIME_TYPES.contains(oid) ? bit(Trait.TIME) : 0),
        Scale.WHOLE);
  }

  /** That of a value which is computed from others in no known way. */
  public static ValueType computedFrom(Stream<ValueType> operands) {
    ValueType all = holding(operands.toList());
    return new ValueType(0, all.traits & ~bit(Trait.OBJECT_ID), all.scale);
  }

  /** That of a row with such fields. */
  public static ValueType holding(List<ValueType> fields) {
    return new ValueType(0, traitsOf(fields), Scale.from(scalesOf(fields)));
  }

  /** That of a value which is one of several. */
  public static ValueType either(List<ValueType> choices) {
    long oid = choices.stream().mapToLong(it -> it.oid).filter(it -> it != 0).findFirst().orElse(0);
    Scale scale = Scale.either(scalesOf(choices));
    if (oid == CHAR) {
      scale = scale.padded();
    } else if (choices.stream().anyMatch(it -> it.oid != CHAR && it.isText())) {
      scale = Scale.WHOLE;
    }
    return new ValueType(oid, traitsOf(choices), scale);
  }

  public ValueType or(ValueType other) {
    return either(List.of(this, other));
  }

  /** This value's, once it is made into another type. */
  public ValueType as(long other) {
    return new ValueType(other, of(other).traits | (traits & ORIGINS), Scale.WHOLE);
  }

  public ValueType as(Expr.Cast cast) {
    long named = BY_NAME.getOrDefault(cast.type(), 0L);
    ValueType type = as(named).with(Scale.ofCast(named, cast.spelling(), this));
    if (OBJECT_ID_NAMES.matcher(cast.type()).matches()) {
      type = type.with(Trait.OBJECT_ID);
    } else if (SHAPES.contains(cast.type())) {
      type = type.with(Trait.FLOAT);
    } else if (named == 0) {
      // One of the database's own types, or a rare one.
      type = type.or(this).with(scale).with(Trait.UNTYPED).with(Trait.TIME);
    } else if ((named == NUMERIC || named == INTERVAL) && !cast.spelling().contains("(")) {
      boolean exact = !is(Trait.VARIES) || (oid == named && !is(Trait.LOOSE)) || isInteger();
      type = exact ? type : type.with(Trait.LOOSE);
    }
    return cast.isArray() ? new ValueType(0, type.traits, type.scale) : type;
  }

  /** Whether a declaration begins with one of the server's common types. */
  public static boolean isNamedIn(Tokens declaration) {
    return BY_NAME.containsKey(declaration.name(0));
  }

  public boolean is(Trait trait) {
    return (traits & bit(trait)) != 0;
  }

  public ValueType with(Trait trait) {
    return new ValueType(oid, traits | bit(trait), scale);
  }

  public ValueType with(Scale other) {
    return new ValueType(oid, traits, other);
  }

  public ValueType without(Trait trait) {
    return new ValueType(oid, traits & ~bit(trait), scale);
  }

  /** Whether it may be a float, or has floats in it. */
  public boolean holdsFloats() {
    return is(Trait.FLOAT) || is(Trait.FLOAT_FIELDS);
  }

  /** Whether equal values look the same, as long as the client's arguments are whole numbers. */
  public boolean hasOneLook() {
    return !is(Trait.LOOSE) && !holdsFloats() && !scale.isMixed(null);
  }

  /** Those have no equality to group by. */
  public boolean isShape() {
    return SHAPE_TYPES.contains(oid);
  }

  public boolean isText() {
    return KeyValues.Family.TEXT.has(oid) || oid == 19;
  }

  public boolean isInteger() {
    return KeyValues.Family.INTEGER.has(oid);
  }

  public boolean mayHoldText() {
    return !(isInteger() || is(Trait.TIME) || is(Trait.FLOAT));
  }

  /** Whether it can hold an object's ID as a bare number, which a restore does not translate. */
  public boolean isNumericId() {
    return isInteger() || oid == OID || oid == OID_ARRAY;
  }

  private static int traitsOf(List<ValueType> types) {
    return types.stream().mapToInt(it -> it.traits).reduce(0, (a, b) -> a | b);
  }

  private static List<Scale> scalesOf(List<ValueType> types) {
    return types.stream().map(it -> it.scale).toList();
  }

  private static int bit(Trait trait) {
    return 1 << trait.ordinal();
  }

  private static Map<String, Long> byName(String list) {
    var oids = new HashMap<String, Long>();
    for (String type : list.split(", ", -1)) {
      List<String> words = List.of(type.split(" ", -1));
      words.stream().skip(1).forEach(name -> oids.put(name, Long.valueOf(words.getFirst())));
    }
    return oids;
  }
}
