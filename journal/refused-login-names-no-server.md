# A refused login did not say who refused it

**Found by** CI, once in several runs of `PostgresLossFaultsIT.aLostTestServerIsInconclusive`.

**How it showed.** The run was rightly `inconclusive`, but its reason was "127.0.0.1:63649 refused a connection: the database system is shutting down". Nothing said that this address is a
database server and not a node, and the test demands that the reason names the server.

**Cause.** A run usually learns of a lost server from a session that ends. If a new session logs in during the moment of the shutdown, `Login`'s error comes first, and it gave only the address.

**Fix.** All three of `Login`'s errors say "the server at ADDRESS". It costs nothing.

**Test.** `LoginIT` holds a real server in its shutdown, and logs in.
