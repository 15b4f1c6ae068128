/** What can be told from a statement's text alone. */
@NullMarked
package reprise.postgres.text;

import org.jspecify.annotations.NullMarked;
