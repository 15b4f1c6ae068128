/** Clock, randomness, network and disk, as node logic sees them. */
@NullMarked
package reprise.runtime;

import org.jspecify.annotations.NullMarked;
