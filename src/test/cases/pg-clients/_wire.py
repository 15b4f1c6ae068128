import socket, struct


def message(kind, body): return kind + struct.pack("!I", len(body) + 4) + body
def parse(name, sql): return message(b"P", f"{name}\0{sql}\0\0\0".encode())
def bind(portal, name): return message(b"B", f"{portal}\0{name}\0\0\0\0\0\0\0".encode())
def execute(portal, rows=0): return message(b"E", f"{portal}\0".encode() + struct.pack("!I", rows))
def bound(sql, portal=""): return parse("", sql) + bind(portal, "")
def ran(sql): return bound(sql) + execute("")
def simple(sql): return message(b"Q", f"{sql}\0".encode())
def fast_path(function): return message(b"F", struct.pack("!IHHH", function, 0, 0, 0))


SYNC = message(b"S", b"")


class Wire:
    """Sends raw messages over a psycopg2 connection that has no TLS."""

    def __init__(self, session):
        self.session = session
        self.socket = socket.fromfd(session.fileno(), socket.AF_INET, socket.SOCK_STREAM)
        self.socket.settimeout(90)
        self.replies = self.socket.makefile("rb")

    def say(self, *messages):
        """Returns the replies up to the next ReadyForQuery, in short."""
        self.socket.sendall(b"".join(messages))
        heard, kind = [], ""
        while kind != "Z":
            kind, size = struct.unpack("!cI", self.replies.read(5))
            kind, body = kind.decode(), self.replies.read(size - 4)
            detail = body.split(b"\0C")[1][:5] if kind in "EN" else body[6:] if kind == "D" else body if kind in "CZ" else b""
            heard.append(f"{kind}:{detail.decode()}".rstrip(":\0"))
        return " ".join(heard)

    def close(self):
        for each in self.session, self.replies, self.socket:
            each.close()


