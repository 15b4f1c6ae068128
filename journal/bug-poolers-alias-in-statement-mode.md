# A pooler's second name in statement mode lost its clients

**Found by** an independent model-run test of the gateway. During a capture, a plain write under that name ended its session with "transaction blocks not allowed in statement pooling mode".

**Cause.** A gateway opened blocks of its own for a user once any of that user's clients had, and always for the URL's user. A pooler's mode also goes by the database's name.

**Fix.** What a gateway has seen holds for one name and user.

**Cost.** Under a second name, simple queries take the slower way until a client there has opened a block.

**Test.** `proxy/poolers-alias-in-statement-mode-loses-its-clients`.
