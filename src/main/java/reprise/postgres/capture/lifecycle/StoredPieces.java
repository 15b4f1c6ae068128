package reprise.postgres.capture.lifecycle;

import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.raw.CopyData;
import reprise.postgres.raw.Exchange;
import reprise.vault.Vault;

/**
 * The pieces of COPY data that a capture with gaps has. They are stored apart from the records, and
 * only a seal waits for them, so a killed gateway's stream may name others.
 */
record StoredPieces(Set<String> keys) {
  static StoredPieces among(List<String> listed, OffLoop loop, Vault vault, String folder) {
    List<String> pieces = listed.stream().filter(CopyData::isKey).toList();
    return new StoredPieces(
        loop.call(() -> vault.verify(folder, pieces)).stream()
            .filter(copies -> copies.good() > 0)
            .map(Vault.Copies::key)
            .collect(toSet()));
  }

  boolean isLost(String key) {
    return CopyData.isKey(key) && !keys.contains(key);
  }

  boolean lacksDataOf(Exchange record) {
    CopyData data = CopyData.decode(record.copyData);
    return IntStream.range(0, data.pieces()).anyMatch(it -> isLost(CopyData.key(data.name(), it)));
  }
}
