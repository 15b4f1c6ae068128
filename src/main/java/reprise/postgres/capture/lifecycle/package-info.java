/** The steps of a capture's start and of its stop. */
@NullMarked
package reprise.postgres.capture.lifecycle;

import org.jspecify.annotations.NullMarked;
