package reprise.capture;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Hashes;

/**
 * One blob of a packed capture. Its key and length have a hash of their own, so that no damaged
 * length is believed.
 */
record PackEntry(String key, byte[] bytes) {
  void writeTo(DataOutputStream out) {
    try {
      out.writeUTF(key);
      out.writeInt(bytes.length);
      out.writeLong(Hashes.of(Hashes.of(key), bytes.length));
      out.write(bytes);
      out.writeLong(Hashes.of(bytes));
    } catch (IOException error) {
      throw Failure.failed("the file could not be written: " + error.getMessage());
    }
  }

  static PackEntry readFrom(DataInputStream in) {
    try {
      String key = in.readUTF();
      int length = in.readInt();
      if (in.readLong() == Hashes.of(Hashes.of(key), length) && length >= 0) {
        byte[] bytes = in.readNBytes(length);
        if (in.readLong() == Hashes.of(bytes)) {
          return new PackEntry(key, bytes);
        }
      }
    } catch (IOException endedOrNotAuthentic) {
      throw damaged();
    }
    throw damaged();
  }

  static Done requireEnd(DataInputStream in) {
    try {
      if (in.read() < 0) {
        return Done.DONE;
      }
    } catch (IOException notAuthentic) {
      throw damaged();
    }
    throw damaged();
  }

  static Failure damaged() {
    return Failure.refused("the file is damaged or cut short: copy it again");
  }
}
