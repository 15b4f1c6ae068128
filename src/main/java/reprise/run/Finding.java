package reprise.run;

import reprise.model.Outcome;

/** A request whose replay did not return what production did. */
public record Finding(long request, long session, Outcome actual) {}
