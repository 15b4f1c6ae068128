/** Finds what a statement touches, from its text and the catalog. */
@NullMarked
package reprise.postgres.objects;

import org.jspecify.annotations.NullMarked;
