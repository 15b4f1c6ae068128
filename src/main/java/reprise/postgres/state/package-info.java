/** Production's database at any position of a capture. */
@NullMarked
package reprise.postgres.state;

import org.jspecify.annotations.NullMarked;
