package reprise.store.sql;

/** A column of a result, as a RowDescription message gives it. */
public record ResultColumn(String name, int typeOid, int typeSize, int typeModifier) {}
