# A denied statement did not say who was denied

Found by an independent model-run test of the operator's tools. After a `REVOKE`, the report showed `permission denied for table t`, and not whose right was gone.
The server's message names no user, and a report has only that message. A new denial now gets the session's user appended to it. `replay/revoked-privilege` shows it.
