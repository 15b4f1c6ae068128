# A gateway took one statement's name for another's

**Found by** a model's reading of the gateway, while it worked on long names. A case then showed it.

**How it showed.** A LATIN1 client prepared `sä` and `sö`, and ran the first. The capture had the second, and an unchanged server gave `regressions`.
So did a Bind of a name of over 63 bytes, after SQL had dropped its statement and a newer one had the same first 63.

**Cause.** Names were decoded as UTF-8, which maps every foreign byte to one character. By reading, the gateway also sent such a portal's name back in that form when it bound a read again.
`DEALLOCATE` looked for the name as SQL cuts it, and the gateway kept the whole one.

**Fix.** A name that is not UTF-8 keeps a character for each byte, and is sent back as it came. `DEALLOCATE` forgets every statement whose name begins with a cut one, so a later Bind is a gap.

**Rejected.** Cutting every name at 63 bytes. PgBouncer tells longer names apart, and the server cuts only after it has converted the encoding.

**Cost.** One search in each name. Not timed.

**Test.** `capture/statement-names-are-confused`.
