package reprise.capture;

import java.time.Instant;

/** A window in which requests may have been served and not recorded. */
public record Gap(Instant from, Instant to, String cause) {}
