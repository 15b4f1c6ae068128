/** Recovers the values that production generated, such as serial keys, times and UUIDs. */
@NullMarked
package reprise.postgres.analysis.generated;

import org.jspecify.annotations.NullMarked;
