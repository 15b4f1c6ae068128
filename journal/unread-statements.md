# Statements that are too long to read

**Problem.** A gateway reads each statement before the server gets it. A `REVOKE` of what probes call must end all probing first, or other clients fail,
and a new view on a password must be known before its rows are recorded. In a session's gap, a text of over 8 KiB went unread, since it would hold up the loop.

The fault was wider than its report. The statement that *opens* a gap went unread too, if it was over 64 MiB, over the heap's budget or nested too deeply.

**Fix.** `GapScreen` looks at every unrecorded message, the first included. It reads a long text off the loop, within the same budget as a recorded one. For what cannot be read at all:

| Option | Verdict |
|---|---|
| Refuse the statement | Production's client would notice the capture. |
| End all probing for any such text | Safe, but one bulk `INSERT` would cost the rest of the capture, where it costs one transaction. |
| A lexer that streams | A second lexer, which must agree with the server on quotes in every encoding and setting. |
| **Skim it for four words, and end all probing if it has one** | Chosen. Each change that the screen knows needs `CREATE`, `ALTER`, `REVOKE` or `DEALLOCATE`. |

Only the last was built. The skim keeps one word in a `long`, so it also works on a message that passes in parts. The part with the word waits until the other gateways know,
and the server runs nothing before it has the whole message.

**Price.** Such a word in a string also ends the recording, unless it lies before the first semicolon of a statement on rows. The skim was not timed.

**Tests.** `proxy/long-revoke-in-a-gap-ends-the-probes` has all three kinds, and `SkimTest` the words. No case has a password, which takes the same path.
