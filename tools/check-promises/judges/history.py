"""The clients' record as transactions.

A key is a list's ID, or a receipt's negated. Its value is the tags appended to it, each with a comma.
"""
import dataclasses
import math

from record import entries

FIRST_TAG = 7_000_000_000_000
TAG = r"\b7000\d{9}\b"
CONFLICTS = ("40001", "40P01")
ENDINGS = ("commit", "rollback")


@dataclasses.dataclass(eq=False, slots=True)
class Statement:
    verb: str
    sent: float
    tag: int = 0
    keys: list = ()
    answered: float = math.inf
    rows: list = None
    error: str = None

    def written_key(self):
        if self.verb == "insert":
            return -self.tag
        return self.keys[0] if self.verb in ("append", "upsert") else None

    def seen(self):
        """The values that it returned, by key."""
        if self.rows is None or self.verb in ("mark", "insert", *ENDINGS):
            return {}
        if self.verb == "probe":
            return {-self.keys[0]: "".join(f"{row[1]}," for row in self.rows)}
        asked = dict.fromkeys(range(self.keys[0], self.keys[-1] + 1), "no row")
        return asked | {int(row[-2]): row[-1] for row in self.rows}


@dataclasses.dataclass(eq=False, slots=True)
class Transaction:
    began: float
    level: str
    statements: list = dataclasses.field(default_factory=list)

    @property
    def last(self):
        return self.statements[-1]

    def writes(self):
        return [it for it in self.statements if it.written_key() is not None]

    def outcome(self):
        if self.level != "autocommit" and self.last.verb != "commit" or self.last.error in CONFLICTS:
            return "failed"
        return "unknown" if self.last.rows is None else "confirmed"

    def is_whole(self):
        """Whether it was answered to its end, with no error from outside the data."""
        ended = self.level == "autocommit" or self.last.verb in ENDINGS
        return ended and (self.last.rows is not None or self.last.error in CONFLICTS)


def read_sessions(folder):
    """Each connection's transactions, in order."""
    sessions = []
    for path in sorted(folder.glob("clients/*")):
        for entry in entries(path):
            if entry["event"] == "connected":
                sessions.append([])
                block = None
            elif entry["event"] == "sent":
                statement = Statement(entry["verb"], entry["at"], entry.get("tag", 0), entry.get("keys", ()))
                if statement.verb == "begin":
                    block = Transaction(statement.sent, entry["level"])
                    continue
                transaction = block or Transaction(statement.sent, "autocommit")
                if not transaction.statements:
                    sessions[-1].append(transaction)
                transaction.statements.append(statement)
                if statement.verb in ENDINGS:
                    block = None
            else:
                statement.answered = entry["at"]
                statement.rows, statement.error = entry.get("rows"), entry.get("error")
    return sessions
