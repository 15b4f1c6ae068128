"""Spoils a node's data folder."""
import contextlib
import os


def folder_of(cluster, node):
    return cluster / node.get("dir", f"nodes/{node['name']}")


def swap(disk):
    """The first time gives an empty disk, and later ones an old disk. A full file system may refuse."""
    spare, between = disk.with_suffix(".spare"), disk.with_suffix(".between")
    with contextlib.suppress(OSError):
        spare.mkdir(mode=0o700, exist_ok=True)
        disk.rename(between)
        spare.rename(disk)
        between.rename(spare)


def flip_byte(path, offset):
    with open(path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 0x10]), offset)


def flip_any_byte(disk, pattern, draw):
    """The node may be running, and delete the file meanwhile."""
    try:
        path = draw.choice([it for it in sorted(disk.glob(pattern)) if it.stat().st_size])
        flip_byte(path, draw.randrange(path.stat().st_size))
        return True
    except (OSError, IndexError):
        return False


def read_varint(data, at):
    end = next(it for it in range(at, len(data)) if data[it] < 0x80) + 1
    return sum((byte & 0x7F) << 7 * place for place, byte in enumerate(data[at:end])), end


def blobs(disk, capture):
    """The file and the middle offset of each of a capture's blobs on a recorder, by docs/reference/formats.md."""
    found = {}
    for index in sorted(disk.glob(f"data/blobs/capture%2F{capture}%2F*/*-durable.index")):
        records = index.read_bytes() if "plan-" not in index.parent.name else b""
        while records:
            key_length, at = read_varint(records, 5)
            key = records[at:at + key_length].decode()
            offset, at = read_varint(records, at + key_length)
            if length := read_varint(records, at)[0]:
                found[key] = (index.with_suffix(".data"), offset + length // 2)
            records = records[5 + int.from_bytes(records[1:5]) + 8:]
    return found
