package reprise.capture;

import reprise.capture.block.Block;
import reprise.model.OrderKey;

/**
 * One block of a capture. Its requests are in key order. Blocks' key ranges may overlap.
 *
 * @param key its key in the capture's vault folder
 * @param requests how many it holds, auxiliary ones included
 * @param bytes its stored size
 */
public record BlockInfo(String key, OrderKey lowest, OrderKey highest, int requests, int bytes) {
  public static BlockInfo of(String key, Block block) {
    return new BlockInfo(key, block.lowest(), block.highest(), block.count(), block.bytes().length);
  }
}
