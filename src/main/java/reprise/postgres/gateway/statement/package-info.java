/** What a gateway reads from a statement's text and description. */
@NullMarked
package reprise.postgres.gateway.statement;

import org.jspecify.annotations.NullMarked;
