# A pooler's spelling of an encoding failed a valid query

**Found by** an independent model-run test of the clients and the gateway.

**How it showed.** A client behind PgBouncer named its encoding `sjis`. While a capture recorded, its query of two statements failed, since the gateway split it inside a character.

**Cause.** PgBouncer reports an encoding as the client spelt it, and the gateway knew only the server's spellings.

**Fix.** The gateway takes the server's aliases for UTF-8 and for the encodings that have ASCII inside characters.

**Cost.** None.

**Tests.** `proxy/pooler-echoes-an-encodings-spelling`.
