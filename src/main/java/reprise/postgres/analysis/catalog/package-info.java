/** A database's tables and code, and how a capture's statements change them. */
@NullMarked
package reprise.postgres.analysis.catalog;

import org.jspecify.annotations.NullMarked;
