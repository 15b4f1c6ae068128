# `"now()"` in a JSON argument was a regression

**Found by** an independent model-run test of the last release.

**How it showed.** An update in the form that PostgREST sends stored the time of the replay.

**Cause.** A parameter was searched for such words only where it got a time's type itself. The types in a function's column definitions were not even parsed.

**Fix.** The value is not followed. A statement that makes a time of any computed text is marked, and an execution of it is in doubt if an argument or a constant has such a word as a whole value. Searching for the word anywhere would doubt a note such as "leaves today". Stored documents that are unpacked count as stored text that is cast. A trigger's arguments were not searched at all, and now count as constants where its code reads `TG_ARGV`.

**Tests.** The script `time-words-in-documents`, and `DoubtRulesIT`.
