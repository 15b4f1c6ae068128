# Foreign keys that differ only by a number were alike

**Found by** an independent model-run test of verdicts and reports.

**How it showed.** A row failed on `parcel_ibfk_2` for production's `parcel_ibfk_1`, and matched.

**Cause.** The digest dropped every key's last digits, since a restore renumbers a key's copies for partitions.

**Fix.** Gateways digest the whole name. A replay allows another number only where the key may have such copies, and none where an earlier gateway recorded none, unless a key of that stem has changed.

**Cost.** A row that breaks two such keys may meet them in another order after a restore, as it may with any other two constraints.

**Tests.** `numbered-foreign-keys.sql`.
