package reprise.store.kv;

/** A stored row. */
public record Row(byte[] key, byte[] value) {}
