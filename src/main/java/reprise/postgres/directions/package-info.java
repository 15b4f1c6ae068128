/** What the ordering pass stores with each request, for its replay. */
@NullMarked
package reprise.postgres.directions;

import org.jspecify.annotations.NullMarked;
