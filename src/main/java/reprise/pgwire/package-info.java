/** PostgreSQL's wire protocol, version 3: framing and messages, in both directions. */
@NullMarked
package reprise.pgwire;

import org.jspecify.annotations.NullMarked;
